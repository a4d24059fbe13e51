package roost.scheduler.core.figures;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.wire.proto.Counter;

/** Numbers a job's counters, so that a task's counts take a few bytes each. */
public final class CounterNames {
  /** What a counter takes of a report beside its name. */
  private static final int BYTES_FOR_A_VALUE = 16;

  private final Map<String, Integer> numbers = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private long reportBytes;

  /** What a report with all of them takes. */
  public long reportBytes() {
    return reportBytes;
  }

  public int count() {
    return names.size();
  }

  public ByteString pack(List<Counter> counters) {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 128);
    try {
      int previous = 0;
      for (Counter counter : counters) {
        int number = numberOf(counter);
        out.writeSInt32NoTag(number - previous);
        out.writeSInt64NoTag(counter.getValue());
        previous = number;
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  public List<Counter> unpack(ByteString packed) {
    List<Counter> counters = new ArrayList<>();
    CodedInputStream in = packed.newCodedInput();
    try {
      for (int number = 0; !in.isAtEnd(); ) {
        number += in.readSInt32();
        counters.add(
            Counter.newBuilder().setName(names.get(number)).setValue(in.readSInt64()).build());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return counters;
  }

  private int numberOf(Counter counter) {
    return numbers.computeIfAbsent(
        counter.getName(),
        name -> {
          names.add(name);
          reportBytes += counter.getNameBytes().size() + BYTES_FOR_A_VALUE;
          return names.size() - 1;
        });
  }
}
