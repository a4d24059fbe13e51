package roost.runner.input;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.InventoryMissing;
import roost.shuffle.records.BitSets;
import roost.wire.FileRuns;
import roost.wire.JobTrust;
import roost.wire.proto.Bundle;
import roost.wire.proto.Bundles;
import roost.wire.proto.Claim;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobSpec;
import roost.wire.proto.KeptCells;
import roost.wire.proto.Launch;

/**
 * What a map takes over from the inventories of its job's base, less the files that have gone.
 *
 * @param whole the bundles whose notes stand for their files, none of which need be looked at
 * @param claims their records
 * @param loose the files of the other bundles, which are adopted or mapped one by one
 */
public record Carried(List<Bundle> whole, List<Claim> claims, List<InputSplit> loose) {
  /** Adoption cuts them down to fewer, so it takes some nights until it is needed again. */
  private static final int MOST_OUTPUTS = Adoption.MOST_OUTPUTS + 8;

  /** A whole plan takes about as long as a map of the greatest size. */
  private static final int MOST_TIMES_THE_CAP = 2;

  public static Carried find(Attempt attempt) throws IOException {
    Launch launch = attempt.launch();
    GonePaths gone = new GonePaths(launch.getCarry().getGoneList());
    List<Bundle> left = new ArrayList<>();
    for (Bundles inventory : inventories(attempt)) {
      boolean notesHold =
          inventory.getKeyShare() == launch.getKeyShare() && !launch.getAdoptsNothing();
      for (Bundle bundle : inventory.getBundlesList()) {
        gone.sift(notesHold ? bundle : bundle.toBuilder().clearNotes().build())
            .ifPresent(left::add);
      }
    }
    Carried carried = of(left, sourcesOf(attempt, left));
    // An analyst's code wrote its inventories, so they give it no right to read a file.
    if (!carried.loose.isEmpty() && !JobTrust.runsOnlyRoostsCode(attempt.job().setup().getJob())) {
      throw attempt.faults().record(new InventoryMissing());
    }
    return carried;
  }

  private static List<Bundles> inventories(Attempt attempt) throws IOException {
    List<Long> outputs = attempt.launch().getCarry().getOutputsList();
    Map<Long, ByteString> found = new HashMap<>();
    if (!outputs.isEmpty()) {
      KeptSources.ask(attempt, FindKept.newBuilder().addAllOutputs(outputs).setInventories(true))
          .forEach(each -> found.put(each.getOutput(), each.getCells()));
    }
    List<Bundles> inventories = new ArrayList<>();
    for (long output : outputs) {
      ByteString cells = found.get(output);
      if (cells == null) {
        throw attempt.faults().record(new InventoryMissing());
      }
      inventories.add(Bundles.parseFrom(KeptCells.parseFrom(cells).getInventory().getBundles()));
    }
    return inventories;
  }

  /** By output, the worker that made it and still has it. Adoption deals with mirrors. */
  private static Map<Long, String> sourcesOf(Attempt attempt, List<Bundle> bundles)
      throws IOException {
    List<Long> outputs = claimsOf(bundles).map(Claim::getOutput).distinct().toList();
    if (outputs.isEmpty() || outputs.size() > MOST_OUTPUTS) {
      return Map.of();
    }
    FindKept.Builder question =
        FindKept.newBuilder().addAllOutputs(outputs).setBytesAtStake(cellBytesOf(bundles));
    return KeptSources.ask(attempt, question).stream()
        .filter(found -> !found.getMirror())
        .collect(Collectors.toMap(FoundOutput::getOutput, FoundOutput::getSource, (a, _) -> a));
  }

  static Carried of(List<Bundle> bundles, Map<Long, String> sources) throws IOException {
    List<Bundle> whole = new ArrayList<>();
    List<InputSplit> loose = new ArrayList<>();
    for (Bundle bundle : bundles) {
      if (bundle.hasNotes()
          && claimsOf(List.of(bundle)).map(Claim::getOutput).allMatch(sources::containsKey)) {
        whole.add(bundle);
      } else {
        loose.addAll(bundle.getSplitsList());
      }
    }
    Map<Long, BitSet> cells = new LinkedHashMap<>();
    claimsOf(whole)
        .forEach(
            claim ->
                cells
                    .computeIfAbsent(claim.getOutput(), _ -> new BitSet())
                    .or(BitSets.ofRanges(claim.getCellsList())));
    List<Claim> claims = new ArrayList<>();
    cells.forEach(
        (output, numbers) ->
            claims.add(
                Claim.newBuilder()
                    .setOutput(output)
                    .setSource(requireNonNull(sources.get(output)))
                    .addAllCells(BitSets.ranges(numbers))
                    .build()));
    return new Carried(whole, claims, FileRuns.expand(loose));
  }

  private static Stream<Claim> claimsOf(List<Bundle> bundles) {
    return bundles.stream().flatMap(bundle -> bundle.getNotes().getClaimsList().stream());
  }

  /**
   * A map may carry far more than it should decode. If much of that is lost, a plan of the whole
   * input spreads it over many cores. Nobody waits for a job that mends.
   */
  public static void requireBearable(Attempt attempt, List<Cell> toDecode) throws IOException {
    JobSpec spec = attempt.job().setup().getJob().getSpec();
    if (spec.getMostMapBytes() == 0
        || spec.hasMaps()
        || spec.hasMends()
        || attempt.launch().getCarry().getOutputsCount() == 0) {
      return;
    }
    long fresh =
        FileRuns.expand(attempt.launch().getSplitsList()).stream()
            .mapToLong(split -> split.getEnd() - split.getStart())
            .sum();
    long again = toDecode.stream().mapToLong(Cell::bytes).sum() - fresh;
    if (again > MOST_TIMES_THE_CAP * spec.getMostMapBytes()) {
      throw attempt
          .faults()
          .record(new InventoryMissing("Too much of this map's kept output is lost for one task"));
    }
  }

  /** Of the input that the whole bundles' records came from. */
  public long cellBytes() {
    return cellBytesOf(whole);
  }

  private static long cellBytesOf(List<Bundle> bundles) {
    return bundles.stream().mapToLong(bundle -> bundle.getInput().getCellBytes()).sum();
  }
}
