package roost.scan.plink;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/** Names samples as a VCF would: by IID, or all by FID_IID if that alone tells them apart. */
public final class SampleNames {
  private final List<String> families = new ArrayList<>();
  private final List<String> ids = new ArrayList<>();

  public void add(String family, String id) {
    families.add(family);
    ids.add(id);
  }

  public List<String> ids() {
    if (new HashSet<>(ids).size() == ids.size()) {
      return ids;
    }
    return IntStream.range(0, ids.size())
        .mapToObj(i -> families.get(i) + "_" + ids.get(i))
        .toList();
  }
}
