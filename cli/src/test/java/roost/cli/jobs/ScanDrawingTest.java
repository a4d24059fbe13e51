package roost.cli.jobs;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.scan.ScanOptions;
import roost.scan.table.MissingCodes;
import roost.scan.table.SampleChoice;
import roost.scan.table.TableOptions;
import roost.scan.table.TableOptions.ZeroOneTwo;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.RpcServer;

class ScanDrawingTest {
  @Test
  void aRefusalToReadTheOutputDoesNotPassForNothingChanged(@TempDir Path folder)
      throws IOException {
    TableOptions tables =
        new TableOptions(
            "/y",
            null,
            List.of("Y"),
            List.of(),
            List.of(),
            ZeroOneTwo.UNKNOWN,
            MissingCodes.USUAL,
            SampleChoice.ALL,
            false,
            null);
    ScanOptions options = new ScanChoices().with(tables, new CallChoices(), true);
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret")) {
      leader.handle(
          MetaMethods.LIST,
          _ -> {
            throw new RoostException(ErrorCode.UNAVAILABLE, "No quorum");
          });
      leader.start();
      ClientConfig config = new ClientConfig(List.of(leader.address()), "secret");
      try (RoostClient client = RoostClient.connect(config, null)) {
        assertThatIOException()
            .isThrownBy(() -> new ScanDrawing(client, folder).draw("/out", options))
            .isNotInstanceOf(RoostException.class)
            .withMessageContainingAll("/out is saved", "No quorum");
      }
    }
  }
}
