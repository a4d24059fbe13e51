package roost.scheduler.core.kept;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Crew;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.wire.JobTrust;
import roost.wire.KeptAnswers;
import roost.wire.proto.FileStart;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerInfo;

/** What the workers say that they have kept of one job's form. It is empty for most jobs. */
public final class KeptSurvey {
  /**
   * A silent worker is given up long before this. A slow one is worth the wait, since without its
   * answer its share of the input is decoded again. See journal/kept-choice.md.
   */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  /** For the homes alone. Asking the others too costs little beside a longer wait. */
  private static final long HOMES_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Context context;
  private final Roster roster;
  private final Crew crew;
  private final JobRecord job;
  private final Set<Worker> awaited = new LinkedHashSet<>();
  private final Map<Worker, KeptAnswer> answers = new TreeMap<>(Comparator.comparing(Worker::name));

  /** Each is asked of one worker, and only by a job that has no base and so must choose. */
  private final Map<Long, KeptLayout> layouts = new TreeMap<>();

  private final boolean chooses;
  private final List<FileStart> probes;
  private final boolean baseLeansOnMirrors;

  /** While only these have been asked. */
  private Map<Integer, KnownHomes.Home> expected = Map.of();

  private long chosen;
  private long patientUntil;
  private boolean settled;
  private boolean outdated;
  private boolean hasNews;
  private @Nullable Map<Integer, List<WorkerInfo>> sourcesByGroup;

  public KeptSurvey(Context context, Roster roster, Crew crew, JobRecord job, Plan plan) {
    this.context = context;
    this.roster = roster;
    this.crew = crew;
    probes = plan.probes();
    chooses = plan.start().isEmpty();
    chosen = plan.start().map(start -> start.layout().getId()).orElse(0L);
    baseLeansOnMirrors =
        plan.start().filter(start -> start.input().getLeansOnMirrors()).isPresent();
    boolean keeps = plan.reduces() > 0 && job.getSpec().getRangePartitioned();
    this.job = keeps && !job.getSpec().getNoReuse() ? job : JobRecord.getDefaultInstance();
  }

  private boolean wanted() {
    return !job.getSpec().getKeptForm().isEmpty();
  }

  void askAll() {
    patientUntil = context.now() + PATIENCE_NANOS;
    roster.live().forEach(this::ask);
  }

  /** Asks only the workers where a follow-up's partitions were, until that proves too few. */
  void askHomes(Map<Integer, KnownHomes.Home> homes) {
    expected = homes;
    patientUntil = context.now() + HOMES_PATIENCE_NANOS;
    homes.values().stream().map(KnownHomes.Home::worker).distinct().forEach(this::ask);
  }

  /** Asks everyone, if only some homes have been asked. The survey is then open again. */
  public void widen() {
    if (!expected.isEmpty()) {
      expected = Map.of();
      settled = false;
      askAll();
    }
  }

  /** After a loss. The last job's mirrors may have been made since the workers answered. */
  public void askAgainIfOutdated() {
    if (outdated && settled && probes.isEmpty()) {
      outdated = false;
      roster.live().forEach(this::ask);
    }
  }

  public void ask(Worker worker) {
    if (wanted()) {
      send(worker, KeptQuestion.newBuilder().setWithoutKeys(true));
    }
  }

  private void send(Worker worker, KeptQuestion.Builder question) {
    awaited.add(worker);
    question.setJob(job.getId()).setForm(JobTrust.keptForm(job)).addAllProbes(probes);
    context.send(worker, SchedulerOrder.newBuilder().setKept(question));
  }

  /** Of the first worker whose answer names a layout that nobody has sent yet. */
  private void askForKeys() {
    answers.entrySet().stream()
        .filter(each -> each.getKey().live && namesUnknownLayout(each.getValue()))
        .findFirst()
        .ifPresent(each -> send(each.getKey(), KeptQuestion.newBuilder()));
  }

  private boolean namesUnknownLayout(KeptAnswer answer) {
    return answer.getShufflesList().stream()
        .anyMatch(holding -> !layouts.containsKey(holding.getLayout().getId()));
  }

  public void answered(Worker worker, KeptAnswer answer) {
    awaited.remove(worker);
    hasNews = true;
    if (crew.has(worker)) {
      if (chooses && !answer.getWithoutKeys()) {
        answer
            .getShufflesList()
            .forEach(holding -> layouts.put(holding.getLayout().getId(), holding.getLayout()));
      }
      Set<Integer> groups = groupsOn(worker);
      answers.put(worker, answer.getWithoutKeys() ? answer : KeptAnswers.withoutKeys(answer));
      // After each loss all answer again, and mostly the same.
      if (!groups.equals(groupsOn(worker))) {
        sourcesByGroup = null;
      }
    }
  }

  private Set<Integer> groupsOn(Worker worker) {
    return holdingOf(worker)
        .findFirst()
        .map(holding -> holding.getInputBytesByGroupMap().keySet())
        .orElse(Set.of());
  }

  public void forget(Worker worker) {
    if (expected.values().stream().anyMatch(home -> home.worker().equals(worker))) {
      answers.remove(worker);
      widen();
    }
    outdated |= answers.remove(worker) != null && expected.isEmpty();
    sourcesByGroup = null;
  }

  /**
   * Asks for the keys that are still missing, and returns whether all answers after {@link #askAll}
   * are in. Later ones still count where they can.
   */
  public boolean trySettle() {
    if (!settled && chooses && allHaveAnswered()) {
      askForKeys();
    }
    boolean over = context.now() >= patientUntil || allHaveAnswered();
    if (!settled && over && !expected.entrySet().stream().allMatch(this::isConfirmed)) {
      widen();
      return false;
    }
    settled |= over;
    return settled;
  }

  private boolean isConfirmed(Map.Entry<Integer, KnownHomes.Home> entry) {
    KnownHomes.Home home = entry.getValue();
    return !roster.isLeaving(home.worker().name())
        && outputsOf(home.worker(), entry.getKey()) >= home.outputs();
  }

  private int outputsOf(Worker worker, int partition) {
    return holdingOf(worker)
        .mapToInt(holding -> holding.getOutputsByPartitionOrDefault(partition, 0))
        .sum();
  }

  private boolean allHaveAnswered() {
    return awaited.stream().noneMatch(worker -> worker.live);
  }

  /** Whether it has been asked, and may yet answer. */
  boolean awaits(String name) {
    return awaited.contains(roster.find(name));
  }

  /** Stops waiting if these partitions have homes with as many outputs as any has. */
  void settleIfFound(Set<Integer> partitions) {
    if (hasNews && answers.size() > awaited.size()) {
      hasNews = false;
      settled |= surestHomes().keySet().containsAll(partitions);
    }
  }

  /**
   * The homes that no answer to come is likely to better, as they have as many outputs as any. None
   * while only some were asked.
   */
  Map<Integer, KnownHomes.Home> surestHomes() {
    Map<Integer, KnownHomes.Home> homes = new HashMap<>();
    if (expected.isEmpty()) {
      bestHomes()
          .forEach(
              (partition, worker) ->
                  homes.put(partition, new KnownHomes.Home(worker, outputsOf(worker, partition))));
    }
    if (!allHaveAnswered()) {
      int most = homes.values().stream().mapToInt(KnownHomes.Home::outputs).max().orElse(0);
      homes.values().removeIf(home -> home.outputs() < most);
    }
    return homes;
  }

  KeptChoice choice(Plan plan) {
    if (!wanted()) {
      return new KeptChoice(List.of(), 0, crew.inService().size(), 0);
    }
    long input = plan.maps().stream().mapToLong(PlannedTask::cost).sum();
    // The time tells this job from one that had its id before the metadata was restored.
    long newId = new SplittableRandom(job.getSubmittedMillis() << 20 ^ job.getId()).nextLong() | 1;
    return new KeptChoice(
        layouts.values().stream().map(layout -> candidate(layout, input)).toList(),
        input,
        crew.inService().size(),
        newId);
  }

  private KeptChoice.Candidate candidate(KeptLayout layout, long input) {
    BitSet found = found(layout.getId(), KeptHolding::getProbes);
    found.or(found(layout.getId(), KeptHolding::getMirroredProbes));
    double share = (double) found.cardinality() / Math.max(1, probes.size());
    return new KeptChoice.Candidate(
        layout, coveredBytes(layout.getId()), (long) Math.ceil(share * input), isCrowded(layout));
  }

  private long coveredBytes(long id) {
    return holdingsOf(id).values().stream()
        .flatMap(holding -> holding.getInputBytesByGroupMap().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  /** By its homes' word. It takes all the partitions to tell. */
  public boolean isCrowded(KeptLayout layout) {
    Map<Integer, Long> sizes = new HashMap<>();
    for (KeptHolding holding : holdingsOf(layout.getId()).values()) {
      holding
          .getBytesByPartitionMap()
          .forEach((partition, bytes) -> sizes.merge(partition, bytes, Math::max));
    }
    LongSummaryStatistics bytes =
        sizes.values().stream().mapToLong(Long::longValue).summaryStatistics();
    int workers = Math.max(1, crew.inService().size());
    return sizes.size() > layout.getKeysCount()
        && bytes.getSum() > 0
        && !KeptChoice.isEvenEnough(
            (double) bytes.getMax() / bytes.getSum(),
            Math.min(sizes.size(), workers),
            (double) bytes.getSum(),
            (double) coveredBytes(layout.getId()) / workers);
  }

  private BitSet found(long id, Function<KeptHolding, ByteString> bits) {
    BitSet found = new BitSet();
    holdingsOf(id)
        .values()
        .forEach(holding -> found.or(BitSet.valueOf(bits.apply(holding).asReadOnlyByteBuffer())));
    return found;
  }

  /** Whether a mirror stands in for some of the input. It has only its source's own partitions. */
  public boolean leansOnMirrors() {
    BitSet mirrored = found(chosen, KeptHolding::getMirroredProbes);
    mirrored.andNot(found(chosen, KeptHolding::getProbes));
    return baseLeansOnMirrors || !mirrored.isEmpty();
  }

  /** The log has this one for the job; 0 is none. */
  public void setChosen(long id) {
    chosen = id;
    sourcesByGroup = null;
  }

  /** For each partition that some worker in service has, the one that has most of it. */
  public Map<Integer, Worker> bestHomes() {
    Map<Integer, Worker> homes = new TreeMap<>();
    Map<Integer, Integer> most = new HashMap<>();
    holdingsOf(chosen)
        .forEach(
            (worker, holding) ->
                holding
                    .getOutputsByPartitionMap()
                    .forEach(
                        (partition, outputs) -> {
                          if (outputs > most.getOrDefault(partition, 0)
                              && !roster.isLeaving(worker.name())) {
                            most.put(partition, outputs);
                            homes.put(partition, worker);
                          }
                        }));
    return homes;
  }

  /** The workers that have map output of the chosen shuffle. */
  public List<Worker> sources() {
    return answers.keySet().stream().filter(this::isSource).toList();
  }

  public boolean isSource(Worker worker) {
    return holdingOf(worker).anyMatch(holding -> holding.getInputBytesByGroupCount() > 0);
  }

  public boolean isHome(Worker worker) {
    return holdingOf(worker).anyMatch(holding -> holding.getOutputsByPartitionCount() > 0);
  }

  private Stream<KeptHolding> holdingOf(Worker worker) {
    return answers.getOrDefault(worker, KeptAnswer.getDefaultInstance()).getShufflesList().stream()
        .filter(holding -> holding.getLayout().getId() == chosen);
  }

  public Map<Integer, List<WorkerInfo>> sourcesByGroup() {
    if (sourcesByGroup == null) {
      Map<Integer, List<WorkerInfo>> byGroup = new HashMap<>();
      holdingsOf(chosen)
          .forEach(
              (worker, holding) -> {
                for (int group : holding.getInputBytesByGroupMap().keySet()) {
                  byGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(worker.info());
                }
              });
      sourcesByGroup = byGroup;
    }
    return sourcesByGroup;
  }

  private Map<Worker, KeptHolding> holdingsOf(long id) {
    Map<Worker, KeptHolding> holdings = new LinkedHashMap<>();
    answers.forEach(
        (worker, answer) ->
            answer.getShufflesList().stream()
                .filter(holding -> holding.getLayout().getId() == id)
                .forEach(holding -> holdings.put(worker, holding)));
    return holdings;
  }
}
