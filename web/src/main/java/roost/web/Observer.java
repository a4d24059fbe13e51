package roost.web;

import com.google.protobuf.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.WorkerStanding;
import roost.wire.access.Role;
import roost.wire.members.Census;
import roost.wire.methods.AccessMethods;
import roost.wire.methods.SchedulerMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobStatusRequest;
import roost.wire.proto.Overview;
import roost.wire.proto.RightsRequest;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/**
 * Asks the cluster on behalf of all watchers, and only while there are any. Whatever takes the
 * scheduler's thread or the controller's lock is asked at a bounded rate. Thread-safe.
 */
final class Observer {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration OVERVIEW_LIFETIME = Duration.ofSeconds(3);
  private static final Duration JOBS_LIFETIME = Duration.ofSeconds(1);
  private static final int MOST_WATCHED_JOBS = 32;
  private static final Empty NOTHING = Empty.getDefaultInstance();

  private final SortedMap<String, String> members;
  private final boolean tls;
  private final MetaClient meta;
  private final Recent<Overview> overview = new Recent<>(OVERVIEW_LIFETIME, this::fetchOverview);
  private final Recent<JobList> jobs =
      new Recent<>(JOBS_LIFETIME, () -> ask(SchedulerMethods.LIST_JOBS, NOTHING));
  private final Map<Long, Recent<JobRecord>> watchedJobs =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Long, Recent<JobRecord>> eldest) {
              return size() > MOST_WATCHED_JOBS;
            }
          });

  Observer(SortedMap<String, String> members, Rpc rpc, boolean tls) {
    this.members = members;
    this.tls = tls;
    meta = new MetaClient(rpc, List.copyOf(members.values()), PATIENCE);
  }

  /** Answers without a quorum too. */
  Overview overview() throws IOException {
    return overview.get();
  }

  /** Fails with DENIED if a node that is up to date refuses this observer's credential. */
  void requireAdmitted() throws IOException {
    try {
      if (!meta.rpc().credential().role().covers(Role.ADMIN)) {
        var _ = ask(AccessMethods.RIGHTS, RightsRequest.newBuilder().setPath("/").build());
      }
    } catch (RoostException e) {
      if (e.code() == ErrorCode.DENIED) {
        throw e;
      }
    }
  }

  JobList jobs() throws IOException {
    return jobs.get();
  }

  JobRecord job(long id) throws IOException {
    JobStatusRequest request = JobStatusRequest.newBuilder().setJob(id).build();
    Recent.Source<JobRecord> source =
        () ->
            ask(SchedulerMethods.JOB_STATUS, request).toBuilder()
                .clearBoundaries()
                .clearStaged()
                .build();
    return watchedJobs.computeIfAbsent(id, _ -> new Recent<>(JOBS_LIFETIME, source)).get();
  }

  <Q extends Message, R extends Message> R ask(Method<Q, R> method, Q request) throws IOException {
    return meta.call(method, request);
  }

  private Overview fetchOverview() throws IOException {
    Census census = Census.take(members, meta.rpc());
    Overview.Builder found = Overview.newBuilder();
    census.addresses().forEach((name, address) -> found.addMembers(member(name, address, census)));
    if (census.workerList() != null) {
      found.setWorkers(census.workerList());
      found
          .getWorkersBuilder()
          .getWorkersBuilderList()
          .forEach(each -> each.setStanding(WorkerStanding.of(each.build()).word()));
      try {
        found.setHealth(ask(WatchMethods.LATEST_HEALTH, NOTHING));
      } catch (RoostException e) {
        found.addProblems("The blocks can't be counted just now. " + e.getMessage());
      }
    }
    Findings.addTo(found);
    return found.build();
  }

  private Overview.Member.Builder member(String name, String address, Census census) {
    Overview.Member.Builder member =
        Overview.Member.newBuilder()
            .setName(name)
            .setAddress(address)
            .setUrl(WebAddresses.url(address, tls))
            .setSilence(census.unanswered().getOrDefault(name, ""));
    return census.members().containsKey(name)
        ? member.setStatus(census.members().get(name))
        : member;
  }

  void close() {
    meta.rpc().close();
  }
}
