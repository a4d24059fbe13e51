package roost.simulation.jobs;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import roost.shuffle.home.PullPlan;
import roost.shuffle.home.Selection;
import roost.simulation.world.RarePath;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.WorkerEvent;

/** One job's partitions on a worker. The production {@link PullPlan} decides what to pull. */
final class Home {
  private static final long TIMEOUT = 2 * SECOND;

  /** A lot's plan asks at most once in this time, so that the simulation has few events. */
  static final long STEP = 250 * MILLI;

  private final Agent agent;
  private final HostedJob job;
  private final List<Lot> ownLots = new ArrayList<>();
  private final Map<Lot, PullPlan> plans = new LinkedHashMap<>();
  private final Set<Integer> partitions = new TreeSet<>();
  private MapOutputs named;
  private Long toRecall;
  private PartitionsReady told;

  Home(Agent agent, HostedJob job) {
    this.agent = agent;
    this.job = job;
  }

  Set<Integer> partitions() {
    return partitions;
  }

  MapOutputs named() {
    return named;
  }

  /** Follows the job's latest setup. */
  void assign() {
    List<Integer> mine =
        job.setup.getHomesList().stream()
            .filter(home -> home.getWorker().getName().equals(agent.node.name))
            .flatMap(home -> home.getPartitionsList().stream())
            .toList();
    partitions.clear();
    partitions.addAll(mine);
    reportAgain();
    ownLots.removeIf(lot -> Collections.disjoint(lot.partitions, partitions));
    Set<Integer> records = new TreeSet<>(partitions);
    int notices = job.layout().notices();
    List<Lot> lots = cover(records.remove(notices) ? Set.of(notices) : Set.of(), ownLots);
    lots.addAll(cover(records, job.kept() == null ? ownLots : job.kept().lots));
    plans.keySet().retainAll(lots);
    Set<String> mappers = new TreeSet<>();
    job.setup.getMappersList().forEach(mapper -> mappers.add(mapper.getName()));
    for (Lot lot : lots) {
      boolean takesClaims = !lot.partitions.contains(notices);
      int seed = Collections.min(lot.partitions);
      plans.computeIfAbsent(lot, _ -> new PullPlan(lot::bookmark, takesClaims, seed));
      plans.get(lot).mappers(mappers, now());
    }
    name(named);
  }

  private static List<Lot> cover(Set<Integer> wanted, List<Lot> shelf) {
    Set<Integer> left = new TreeSet<>(wanted);
    shelf.forEach(lot -> left.removeAll(lot.partitions));
    if (!left.isEmpty()) {
      shelf.add(new Lot(left));
    }
    return shelf.stream()
        .filter(lot -> !Collections.disjoint(lot.partitions, wanted))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  void name(MapOutputs outputs) {
    if (named != null && named.getPlan() != outputs.getPlan()) {
      reportAgain();
    }
    named = outputs;
    if (named != null && named.getRecalled()) {
      toRecall = named.getDigest();
    } else if (named != null) {
      plans.values().forEach(plan -> plan.name(named, now()));
    }
  }

  /** Its runs are damaged. The kept ones must have been dropped already. */
  void startAfresh() {
    ownLots.clear();
    assign();
  }

  void reportAgain() {
    told = null;
  }

  void step() {
    plans.forEach(
        (lot, plan) -> {
          if (named != null || agent.node.world.chance(agent.agents.eagerness)) {
            for (PullPlan.Order order = plan.next(now()); order != null; order = plan.next(now())) {
              pull(lot, plan, order);
            }
          }
          for (OutputsMissing.Builder missing : plan.missing(now())) {
            agent.node.world.reach(
                missing.getUnreachable() ? RarePath.SOURCE_UNREACHABLE : RarePath.OUTPUT_MISSING);
            agent.link.send(WorkerEvent.newBuilder().setOutputsMissing(missing.setJob(job.id())));
          }
        });
    if (named != null && !partitions.isEmpty()) {
      PartitionsReady.Builder ready =
          PartitionsReady.newBuilder().setJob(job.id()).setDigest(named.getDigest());
      partitions.stream()
          .filter(partition -> read(partition, named.getDigest()) != null)
          .forEach(ready::addPartitions);
      ready.setWantsList(plans.values().stream().anyMatch(PullPlan::wantsList));
      if (ready.getWantsList()) {
        agent.node.world.reach(RarePath.OUTLINE_NOT_ENOUGH);
      } else if (named.hasOutline() && ready.getPartitionsCount() > 0) {
        agent.node.world.reach(RarePath.READY_BY_OUTLINE);
      }
      if (named.getRecalled()) {
        ready.setForgotten(ready.getPartitionsCount() < partitions.size());
        agent.node.world.reach(
            ready.getForgotten() ? RarePath.RECORDS_FORGOTTEN : RarePath.RECORDS_RECALLED);
      }
      if (!ready.build().equals(told)) {
        told = ready.build();
        agent.link.send(WorkerEvent.newBuilder().setReady(told));
      }
    }
  }

  private void pull(Lot lot, PullPlan plan, PullPlan.Order order) {
    Agent source = agent.agents.get(order.source());
    agent.meta.service.network.<List<HostedJob.Sent>>call(
        agent.node,
        source.node,
        TIMEOUT,
        reply -> {
          HostedJob there = source.jobs.get(job.id());
          reply.accept(there == null ? null : there.serve(order));
        },
        answer -> {
          for (HostedJob.Sent sent : answer == null ? List.<HostedJob.Sent>of() : answer) {
            if (sent.output() != null) {
              lot.accept(sent.output());
            }
            plan.received(order, sent.message(), now());
          }
          plan.ended(order, answer != null, 0, now());
        });
  }

  /** Null unless the partition is whole for this digest. */
  List<Output.Entry> read(int partition, long digest) {
    for (Map.Entry<Lot, PullPlan> each : plans.entrySet()) {
      Selection selection = each.getValue().selection(digest);
      if (selection != null) {
        each.getKey().remembered.put(digest, selection);
      } else if (Objects.equals(toRecall, digest)) {
        selection = each.getKey().remembered.get(digest);
      }
      if (selection != null && each.getKey().partitions.contains(partition)) {
        return each.getKey().read(partition, selection);
      }
    }
    return null;
  }

  private long now() {
    return agent.node.world.now();
  }
}
