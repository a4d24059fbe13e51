package peers;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Pipeline;
import roost.api.ReusableFormat;
import roost.api.Split;
import roost.api.TaskContext;
import roost.formats.LineChunks;
import roost.scan.ScanJob;
import roost.scan.ScanOptions;
import roost.scan.table.TableOptions;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.VcfEvent;

/**
 * Times the scan's kernel on one thread, with the files in memory. Run by bench/kernel, and in this
 * package to reach the peers' kernel. Prints a line of CPU seconds for each thing that it timed.
 *
 * <p>Arguments: the table, the covariates' names, whether to use DS, and a file of VCF paths.
 */
public final class KernelBench {
  private static final int PASSES = 8;

  private interface Pass {
    void run() throws Exception;
  }

  private record WholeFile(String path, long fileIndex, byte[] content) implements Split {
    @Override
    public long fileSize() {
      return content.length;
    }

    @Override
    public long start() {
      return 0;
    }

    @Override
    public long end() {
      return content.length;
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) {
      int count = (int) Math.min(length, content.length - position);
      System.arraycopy(content, (int) position, into, offset, count);
      return count;
    }
  }

  private interface OneReducer extends Emitter<Bytes, Bytes> {
    @Override
    default int partitionOf(Bytes key) {
      return 0;
    }

    @Override
    default void emitTo(int partition, Bytes key, Bytes value) throws IOException {
      emit(key, value);
    }
  }

  private final List<WholeFile> files = new ArrayList<>();
  private final Map<byte[], List<Bytes>> shuffled = new TreeMap<>(Arrays::compareUnsigned);
  private final Pipeline<VcfEvent, Bytes, Bytes> scan;
  private final TaskContext context;
  private final List<Bytes> kept = new ArrayList<>();
  private long textBytes;

  private KernelBench(Path table, List<String> covariates, boolean dosages) {
    var columns =
        new TableOptions("table", List.of("PHENO1"), covariates, TableOptions.ZeroOneTwo.UNKNOWN, false);
    scan = new ScanJob().define(new ScanOptions(columns, dosages).toArgs());
    context = contextWith(table);
  }

  public static void main(String[] args) throws Exception {
    Path table = Path.of(args[0]);
    List<String> covariates = args[1].isEmpty() ? List.of() : List.of(args[1].split(","));
    KernelBench bench = new KernelBench(table, covariates, Boolean.parseBoolean(args[2]));
    for (String path : Files.readAllLines(Path.of(args[3]))) {
      bench.files.add(new WholeFile(path, bench.files.size(), Files.readAllBytes(Path.of(path))));
    }
    bench.scan.mapper().create(bench.context); // Reads the table.
    Map<String, Pass> passes = new LinkedHashMap<>();
    passes.put("map", () -> bench.map((_, _) -> {}));
    passes.put("keep", bench::mapAndKeep);
    passes.put("read", bench::read);
    passes.put("replay", bench::replay);
    if (covariates.isEmpty()) {
      Kernel peer = new Kernel(Files.readAllBytes(table));
      passes.put("peers", () -> bench.mapAs(peer));
    }
    timeInTurn(passes);
    bench.map(bench::shuffle);
    timeInTurn(Map.of("reduce", bench::reduce));
    System.out.println("bytes " + bench.textBytes);
    System.out.println("kept " + bench.kept.stream().mapToLong(Bytes::length).sum());
  }

  private static void timeInTurn(Map<String, Pass> passes) throws Exception {
    var clock = ManagementFactory.getThreadMXBean();
    Map<String, String> times = new HashMap<>();
    for (int round = 0; round < PASSES; round++) {
      for (var pass : passes.entrySet()) {
        long start = clock.getCurrentThreadCpuTime();
        pass.getValue().run();
        times.merge(pass.getKey(), " " + (clock.getCurrentThreadCpuTime() - start) / 1e9, String::concat);
      }
    }
    times.forEach((name, seconds) -> System.out.println(name + seconds));
  }

  private void map(OneReducer out) throws IOException {
    var mapper = scan.mapper().create(context);
    for (Split file : files) {
      scan.input().read(file, record -> mapper.map(record, out));
    }
    mapper.finish(out);
  }

  private void mapAndKeep() throws IOException {
    var mapper = scan.mapper().create(context);
    OneReducer out = (_, _) -> {};
    ByteWriter records = new ByteWriter();
    kept.clear();
    for (Split file : files) {
      Codec<VcfEvent> codec = codec(file);
      scan.input().read(file, record -> {
        records.putSized(codec.encode(record));
        mapper.map(record, out);
      });
      kept.add(Bytes.of(records.view().copy()));
      records.clear();
    }
  }

  private void replay() throws IOException {
    var mapper = scan.mapper().create(context);
    OneReducer out = (_, _) -> {};
    Bytes record = new Bytes();
    for (int i = 0; i < files.size(); i++) {
      Codec<VcfEvent> codec = codec(files.get(i));
      ByteReader in = new ByteReader().open(kept.get(i));
      while (in.position() < kept.get(i).length()) {
        mapper.map(codec.decode(in.getSized(record)), out);
      }
    }
  }

  private Codec<VcfEvent> codec(Split file) {
    return ((ReusableFormat<VcfEvent>) scan.input()).codec(file);
  }

  private void shuffle(Bytes key, Bytes value) {
    shuffled.computeIfAbsent(key.copy(), _ -> new ArrayList<>()).add(Bytes.of(value.copy()));
  }

  private void reduce() throws IOException {
    var reducer = scan.reducer().create(context);
    for (var group : shuffled.entrySet()) {
      reducer.reduce(Bytes.of(group.getKey()), group.getValue());
    }
    reducer.finish();
  }

  /** Inflates and checks the CRC, and looks at no line. */
  private void read() throws IOException {
    textBytes = 0;
    try (LineChunks chunks = LineChunks.borrow()) {
      for (Split file : files) {
        for (chunks.open(file); chunks.next(); ) {
          textBytes += chunks.end() - chunks.start();
        }
      }
    }
  }

  private void mapAs(Kernel peer) throws Exception {
    for (WholeFile file : files) {
      peer.scan(file::read, file.fileSize(), 0, file.fileSize(), (_, _) -> {});
    }
  }

  private static TaskContext contextWith(Path table) {
    Map<Object, Object> shared = new HashMap<>();
    return (TaskContext)
        Proxy.newProxyInstance(
            KernelBench.class.getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (_, method, args) ->
                switch (method.getName()) {
                  case "shared" -> {
                    if (!shared.containsKey(args[0])) {
                      shared.put(args[0], ((TaskContext.Builder<?>) args[1]).build());
                    }
                    yield shared.get(args[0]);
                  }
                  case "referenceNames" -> List.of("table");
                  case "reference" -> table;
                  case "task" -> 0;
                  case "output" -> OutputStream.nullOutputStream();
                  default -> null;
                });
  }
}
