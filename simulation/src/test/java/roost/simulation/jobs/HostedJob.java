package roost.simulation.jobs;

import java.util.ArrayList;
import java.util.List;
import roost.shuffle.home.PullPlan;
import roost.simulation.world.RarePath;
import roost.wire.JobTrust;
import roost.wire.Layout;
import roost.wire.proto.Attach;
import roost.wire.proto.Empty;
import roost.wire.proto.HomePartitions;
import roost.wire.proto.JobSetup;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.Pulled;
import roost.wire.proto.WantedOutput;
import roost.worker.agent.Outcomes;

/** What a worker holds of one job, with a model of the shuffle's files and streams. */
final class HostedJob {
  private static final int OUTPUTS_PER_PULL = 3;

  /** A message of a pull, and the bytes that come with it, if any do. */
  record Sent(Pulled message, Output output) {}

  final Outcomes outcomes = new Outcomes();
  final Home home;
  JobSetup setup;
  private final Agent agent;
  private final List<Output> log = new ArrayList<>();
  private long logId;

  HostedJob(Agent agent) {
    this.agent = agent;
    home = new Home(agent, this);
    logId = agent.node.world.random.nextLong();
  }

  long id() {
    return setup.getJob().getId();
  }

  Layout layout() {
    return new Layout(setup.getJob(), setup.getReduces());
  }

  /** Null unless the job reads and adds to a kept shuffle. */
  Kept kept() {
    KeptLayout layout = setup.getJob().getBoundaries().getKept();
    return layout.getId() == 0
        ? null
        : agent.kept.computeIfAbsent(
            layout.getId(), _ -> new Kept(JobTrust.keptForm(setup.getJob()), layout));
  }

  boolean has(String argument) {
    return setup.getJob().getSpec().getArgsList().contains(argument);
  }

  void hold(Output output) {
    log.add(output);
  }

  void keep(List<Long> accepted) {
    for (Output output : log) {
      if (accepted.contains(output.id())) {
        kept().outputs.put(output.id(), output);
        kept().jobByOutput.put(output.id(), id());
      }
    }
  }

  void loseLog() {
    log.clear();
    logId++;
  }

  List<Sent> serve(PullPlan.Order order) {
    List<Sent> answer = new ArrayList<>();
    for (WantedOutput wanted : order.wanted()) {
      Pulled.Builder message = Pulled.newBuilder().setOutput(wanted.getOutput());
      Output output = find(wanted.getOutput());
      answer.add(
          output == null
              ? new Sent(message.setLacking(Empty.getDefaultInstance()).build(), null)
              : new Sent(message.setEnd(output.end()).build(), output));
    }
    int next = order.cursor().getLog() == logId ? order.cursor().getNext() : 0;
    while (order.wanted().isEmpty() && next < log.size() && answer.size() < OUTPUTS_PER_PULL) {
      Output output = log.get(next++);
      Pulled.Builder message = Pulled.newBuilder().setOutput(output.id()).setEnd(output.end());
      message.getCursorBuilder().setLog(logId).setNext(next);
      answer.add(new Sent(message.build(), output));
      agent.node.world.reach(RarePath.OUTPUT_PULLED_WHILE_MAPS_RAN);
    }
    boolean more = order.wanted().isEmpty() && next < log.size();
    answer.add(new Sent(Pulled.newBuilder().setLast(more).build(), null));
    return answer;
  }

  private Output find(long id) {
    Output earlier = kept() == null ? null : kept().outputs.get(id);
    return log.stream().filter(output -> output.id() == id).findAny().orElse(earlier);
  }

  void describe(Attach.Builder state) {
    state.addJobs(id());
    outcomes.describe(state, output -> find(output) != null);
    state.addHomes(HomePartitions.newBuilder().setJob(id()).addAllPartitions(home.partitions()));
  }
}
