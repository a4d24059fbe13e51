package roost.meta.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import roost.wire.proto.LinkUse;

/**
 * Worker 0 runs a job, and the others repair. While they fill the link, the job's one connection
 * gets a fortieth of it.
 */
class RackLinkTest {
  private static final double LINK = 100e6;

  private final RackLink link = new RackLink();
  private final double[] moved = new double[4];
  private final long[] granted = new long[4];
  private long now;

  /** Returns what each worker got of the link, on average. */
  private double[] run(int seconds, double... wanted) {
    double[] before = moved.clone();
    for (int second = 0; second < seconds; second++) {
      double[] rates = new double[4];
      for (int i = 1; i < 4; i++) {
        rates[i] = Math.min(wanted[i] * LINK, granted[i] == 0 ? LINK : granted[i]);
      }
      double repair = Arrays.stream(rates).sum();
      rates[0] = Math.min(wanted[0] * LINK, Math.max(LINK / 40, LINK - repair));
      for (int i = 0; i < 4; i++) {
        moved[i] +=
            i == 0 ? rates[0] : rates[i] * Math.min(1, (LINK - rates[0]) / Math.max(1, repair));
        LinkUse.Builder use = LinkUse.newBuilder();
        now += 250;
        granted[i] =
            link.grant(
                "w" + i,
                (i == 0 ? use.setJobs((long) moved[i]) : use.setRepair((long) moved[i])).build(),
                now);
      }
    }
    double[] shares = new double[4];
    Arrays.setAll(shares, i -> (moved[i] - before[i]) / seconds / LINK);
    return shares;
  }

  private static double ofRepair(double[] shares) {
    return shares[1] + shares[2] + shares[3];
  }

  @Test
  void aJobThatIsCrowdedOutGetsTheLinkBackFromItsMatesRepairs() {
    assertThat(ofRepair(run(10, 0, 1, 1, 1))).isGreaterThan(0.99);

    assertThat(run(10, 1, 1, 1, 1)[0]).isGreaterThan(0.4);
    assertThat(run(30, 1, 1, 1, 1)[0]).isGreaterThan(0.8);
    assertThat(ofRepair(run(600, 1, 1, 1, 1))).isBetween(0.15, 0.3);

    run(5, 0, 1, 1, 1);
    assertThat(ofRepair(run(10, 0, 1, 1, 1))).isGreaterThan(0.99);
  }

  @Test
  void aTrickleOnALinkThatWasNeverFullCostsRepairAFifth() {
    run(100, 0.01, 0, 0, 0);

    assertThat(ofRepair(run(120, 0.01, 1, 1, 1))).isGreaterThan(0.78);
  }

  @Test
  void theBusiestWorkerKeepsItsShareAndALateOneCanBegin() {
    assertThat(run(50, 0.01, 0.3, 0.02, 0)[1]).isGreaterThan(0.6 * 0.3);
    assertThat(run(50, 0.01, 0, 0, 0.3)[3]).isGreaterThan(0.6 * 0.3);
  }

  @Test
  void lightWorkSaysNothingOfTheLinksSpeed() {
    run(20, 0.01, 0.0001, 0, 0);

    assertThat(run(10, 0.01, 0.0001, 0, 0.05)[3]).isGreaterThan(0.049);
  }
}
