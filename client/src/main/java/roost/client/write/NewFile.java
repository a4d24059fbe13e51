package roost.client.write;

import java.io.IOException;
import java.util.List;
import roost.client.RoostOutputStream;
import roost.client.Upload;
import roost.client.cluster.Namespace;

/** A file that its close commits. */
public final class NewFile extends RoostOutputStream {
  /** Below this, looking for the name first would cost more than the write that it can spare. */
  private static final long CHECK_NAME_AT_BYTES = 1 << 20;

  private final Namespace namespace;
  private final String path;
  private final Upload upload;
  private final RoostOutputStream content;
  private long written;
  private boolean failed;
  private boolean ended;

  public NewFile(Namespace namespace, BlockWriter writer, String path) throws IOException {
    this.namespace = namespace;
    this.path = path;
    upload = new StreamUpload(writer);
    content = upload.create(path);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      if (written < CHECK_NAME_AT_BYTES && written + length >= CHECK_NAME_AT_BYTES) {
        namespace.checkFree(path);
      }
      content.write(bytes, offset, length);
      written += length;
    } catch (IOException e) {
      failed = true;
      upload.close();
      throw e;
    }
  }

  /** Returns once the bytes are synced on three machines and the name is committed. */
  @Override
  public void close() throws IOException {
    if (ended) {
      return;
    }
    ended = true;
    if (failed) {
      throw new IOException(path + " was not saved, because a write to it failed");
    }
    try (upload) {
      content.close();
      upload.commit(files -> Namespace.create(files, List.of()));
    }
  }

  @Override
  public void abort() {
    ended = true;
    upload.close();
  }
}
