package roost.consensus.admission;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One round of an election that needs every vote. Thread-safe. */
public final class Ballot {
  private final Map<String, Long> electorate;

  private final Set<String> awaited;
  private final CompletableFuture<Boolean> unanimous = new CompletableFuture<>();

  Ballot(String candidate, Map<String, Long> electorate) {
    this.electorate = electorate;

    awaited = new HashSet<>(electorate.keySet());
    awaited.remove(candidate);
  }

  public Map<String, Long> electorate() {
    return electorate;
  }

  /** A vote from an incarnation that started after the electorate was fixed is a refusal. */
  public synchronized void grant(String name, long incarnation) {
    if (!Objects.equals(electorate.get(name), incarnation)) {
      refuse();
    }
    awaited.remove(name);
    if (awaited.isEmpty()) {
      unanimous.complete(true);
    }
  }

  public void refuse() {
    unanimous.complete(false);
  }

  /** Completes at the last vote or the first refusal. */
  public CompletableFuture<Boolean> won() {
    return unanimous;
  }
}
