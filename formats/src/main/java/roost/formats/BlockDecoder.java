package roost.formats;

import com.fulcrumgenomics.jlibdeflate.DecompressionResult;
import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import roost.api.Bytes;

/** Decodes compressed blocks whose length is known. Each method returns false for a damaged one. */
public final class BlockDecoder implements AutoCloseable {
  private final LibdeflateDecompressor zlib = new LibdeflateDecompressor();
  private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();

  public boolean zlib(Bytes block, byte[] into, int length) {
    try {
      return zlib.zlibDecompressEx(block.array(), block.offset(), block.length(), into, 0, length)
          .equals(new DecompressionResult(block.length(), length));
    } catch (LibdeflateException damaged) {
      return false;
    }
  }

  public boolean zstd(Bytes block, byte[] into, int length) {
    try {
      return length
          == zstd.decompressByteArray(
              into, 0, length, block.array(), block.offset(), block.length());
    } catch (ZstdException damaged) {
      return false;
    }
  }

  @Override
  public void close() {
    zlib.close();
    zstd.close();
  }
}
