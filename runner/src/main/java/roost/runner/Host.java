package roost.runner;

import java.io.IOException;
import java.nio.file.Path;
import roost.client.RoostClient;
import roost.folders.WorkerFolder;
import roost.runner.attempt.Machine;
import roost.throttle.Handover;
import roost.throttle.Throttle;
import roost.wire.JobTrust;
import roost.wire.MetaClient;
import roost.wire.access.Credential;
import roost.wire.access.Tls;
import roost.wire.proto.RunnerConfig;
import roost.wire.proto.RunnerJob;
import roost.wire.rpc.Rpc;

/** A runner's worker, which each job reaches with a credential of its own. */
record Host(RunnerConfig config, WorkerFolder folder, Throttle throttle) {
  static Host of(RunnerConfig config) throws IOException {
    WorkerFolder folder = new WorkerFolder(config.getDisksList().stream().map(Path::of).toList());
    String uplink = config.getUplinkFile();
    Throttle throttle =
        Throttle.open(
            Path.of(config.getBudgetFile()),
            folder.disks(),
            uplink.isEmpty() ? null : Path.of(uplink),
            new Throttle.Limits(
                config.getDiskMibS(), config.getSeekMillis(), config.getUplinkMibS()));
    Handover.close(config.getBudgetFile());
    Handover.close(uplink);
    return new Host(config, folder, throttle);
  }

  String address() {
    return config.getWorker().getAddress();
  }

  Rpc rpcOfSession() {
    return rpc(config.getSecret());
  }

  Machine machineFor(RunnerJob job) {
    MetaClient meta = new MetaClient(rpc(job.getSecret()), job.getMetaAddressesList());
    RoostClient client =
        RoostClient.onWorker(
            meta,
            config.getWorker(),
            JobTrust.readsBlockFiles(job.getJob()) ? folder : null,
            throttle);
    return new Machine(client, meta, address(), folder);
  }

  private Rpc rpc(String secret) {
    return new Rpc(Credential.parse(secret), Tls.of(config.getTls()));
  }
}
