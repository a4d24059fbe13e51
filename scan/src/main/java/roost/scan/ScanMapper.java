package roost.scan;

import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.shuffle.LocusKey;
import roost.scan.shuffle.Notice;
import roost.scan.shuffle.RecordValue;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.BadFile;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.HeaderCache;
import roost.scan.vcf.ReadCount;
import roost.scan.vcf.VcfFiles;
import roost.scan.vcf.VcfReader;

/**
 * Emits a value for each ALT of each record. A bad file is posted and not thrown, so that one run
 * finds them all.
 */
final class ScanMapper implements Mapper<Split, Bytes, Bytes>, AutoCloseable {
  /** How the names of the counters start that say why files were skipped. */
  static final String SKIPPED = TaskContext.FILES_SKIPPED + ": ";

  /** With the suffix before it, where that says more than .gz does. */
  private static final Pattern SUFFIX =
      Pattern.compile("(\\.[A-Za-z]{1,8})?\\.(gz|bgz|zst|bz2|xz)$|\\.[A-Za-z][A-Za-z0-9]{0,9}$");

  /** Keeps a folder of files like part.aa, part.ab within a task's limit of counters. */
  private static final int MOST_SUFFIXES = 100;

  private static final ReadCount[] COUNTS = ReadCount.values();

  private final TaskContext context;
  private final VcfFiles files;
  private final VcfReader reader;
  private final ByteWriter key = new ByteWriter();
  private final RecordValue value = new RecordValue();
  private final Set<String> suffixes = new HashSet<>();

  ScanMapper(TaskContext context, VcfFiles files, DecodeOptions options) throws IOException {
    this.context = context;
    this.files = files;
    reader = new VcfReader(options, context.shared(HeaderCache.class, HeaderCache::new));
  }

  @Override
  public void map(Split split, Emitter<Bytes, Bytes> out) throws IOException {
    try {
      reader.read(
          split,
          (header, variant, genotypes, allAlts) -> {
            out.label(header.digest());
            out.emit(
                LocusKey.encode(variant.contig(), variant.position(), key),
                value.encode(variant, genotypes, allAlts));
          });
    } catch (BadFile e) {
      out.post(new Notice.Bad(context.source(), e).encode());
      return;
    }
    if (split.start() == 0) {
      out.post(new Notice.Header(reader.header(split).digest()).encode());
    }
    for (ReadCount count : COUNTS) {
      if (reader.count(count) > 0) {
        context.count(count.counter(), reader.count(count));
      }
    }
  }

  @Override
  public void skipped(String path, Emitter<Bytes, Bytes> out) throws IOException {
    Optional<String> unread = files.unreadFormat(path);
    if (unread.isPresent()) {
      out.post(new Notice.Unread(path, unread.get()).encode());
    }
    context.count(SKIPPED + (files.isExcluded(path) ? "by --exclude" : suffixOf(path)), 1);
  }

  private String suffixOf(String path) {
    Matcher suffix = SUFFIX.matcher(path);
    if (suffix.find() && (suffixes.size() < MOST_SUFFIXES || suffixes.contains(suffix.group()))) {
      suffixes.add(suffix.group());
      return suffix.group();
    }
    return "other names";
  }

  @Override
  public void close() {
    reader.close();
  }
}
