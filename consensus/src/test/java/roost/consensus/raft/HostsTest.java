package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.proto.WorkerInfo;

class HostsTest {
  @ParameterizedTest
  @CsvSource({
    "192.0.2.1:7000, 192.0.2.1:7001, w1, true",
    "192.0.2.1:7000, 192.0.2.2:7001, w1, false",
    "192.0.2.1:7000, 192.0.2.2:7001, 192.0.2.1, true",
    "[2001:db8::1]:7000, [2001:db8:0:0:0:0:0:1]:7001, w1, true",
    "127.0.0.1:7000, 127.0.0.1:7001, w1, false"
  })
  void aWorkerIsBesideAMemberAtItsAddress(
      String member, String address, String machine, boolean beside) {
    WorkerInfo worker = WorkerInfo.newBuilder().setAddress(address).setMachine(machine).build();

    assertThat(new Hosts().besideAny(List.of(member)).test(worker)).isEqualTo(beside);
  }
}
