package roost.wire.access;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Revocations;

/** A node's keys, and whom it lets in. Thread-safe. */
public final class Security {
  /** Asks the log as it is now. It throws if that can't be reached. */
  public interface WithdrawalCheck {
    boolean stillHolds(String owner) throws IOException;
  }

  private final Credential secret;
  private final Tls tls;
  private final Set<String> withdrawn;
  private volatile Supplier<Revocations> heard = Revocations::getDefaultInstance;
  private volatile WithdrawalCheck latest = unused -> true;
  private volatile Consumer<String> refusals = unused -> {};
  private final String issuer = HexFormat.of().toHexDigits(new SecureRandom().nextLong());

  /** {@code withdrawn} names the analysts whose credentials no longer count. */
  public Security(String secret, Tls tls, Collection<String> withdrawn) {
    this.secret = Credential.parse(secret);
    if (this.secret.role() != Role.NODE) {
      throw new IllegalArgumentException(
          "A node needs the cluster's secret, and this is the credential of '%s'. Use node.conf."
              .formatted(this.secret));
    }
    this.tls = tls;
    this.withdrawn =
        withdrawn.stream()
            .map(Credential::analyst)
            .map(Credential::ownerName)
            .collect(Collectors.toSet());
  }

  /** For a node that serves only its own machine. */
  public static Security of(String secret) {
    return new Security(secret, Tls.ON, Set.of());
  }

  public Credential credential() {
    return secret;
  }

  public Tls tls() {
    return tls;
  }

  /** For a job's tasks on this node. Only here, and until it restarts, does it count as RUNNER. */
  public Credential taskCredential(long job, String owner) {
    return taskCredential(job, owner, false);
  }

  public Credential taskCredential(long job, String owner, boolean trusted) {
    return secret.issue(new TaskIdentity(job, issuer, owner, trusted).text()).orElseThrow();
  }

  /** A new one each time, so that no runner can open another's session. */
  public Credential newRunnerCredential() {
    return secret.issue(Credential.runner(UUID.randomUUID().toString())).orElseThrow();
  }

  /** From now on these count too, as far as this node has heard at the time. */
  public void followRevocations(Supplier<Revocations> heard, WithdrawalCheck latest) {
    this.latest = latest;
    this.heard = heard;
  }

  /** Fails with DENIED if this node has heard of a rotation that ended it. That is never undone. */
  public void refuseIfReplaced(String identity) throws RoostException {
    AnalystIdentity.refuseIfReplaced(identity, this::serialOf);
  }

  private boolean isReplaced(String identity) {
    return AnalystIdentity.isReplaced(identity, this::serialOf);
  }

  /** Only by this node's settings. A withdrawal in the log ends her jobs by itself. */
  public boolean hasWithdrawnOwner(String owner) {
    return withdrawn.contains(owner);
  }

  /** Or replaced it, as far as this node has heard. It never waits. */
  public boolean hasWithdrawn(String identity) {
    String owner = ownerOf(identity);
    return withdrawn.contains(owner)
        || heard.get().getWithdrawnList().contains(owner)
        || isReplaced(identity);
  }

  /** The same, but it makes sure that this node has not missed her readmission. */
  public boolean confirmsWithdrawal(String identity) throws IOException {
    boolean holds =
        hasWithdrawn(identity)
            && (withdrawn.contains(ownerOf(identity))
                || isReplaced(identity)
                || latest.stillHolds(ownerOf(identity)));
    if (holds) {
      refusals.accept(identity);
    }
    return holds;
  }

  /** It hears each identity whose withdrawal is confirmed, which is asked only of a caller's. */
  public void reportRefusals(Consumer<String> refusals) {
    this.refusals = refusals;
  }

  /** An analyst's tasks are withdrawn with her. */
  private static String ownerOf(String identity) {
    return TaskIdentity.parse(identity)
        .map(TaskIdentity::owner)
        .orElseGet(() -> Credential.ownerName(identity));
  }

  /** The credential that a caller must hold to pass for {@code identity}, if anyone may. */
  public Optional<Credential> expected(String identity) {
    return hasWithdrawn(identity) ? Optional.empty() : secret.issue(identity);
  }

  /** A caller that has proved to hold {@code credential}. */
  public Caller callerWith(Credential credential) {
    String identity = credential.identity();
    boolean ownTask =
        TaskIdentity.parse(identity).filter(task -> task.issuer().equals(issuer)).isPresent();
    return new Caller(ownTask ? Role.RUNNER : credential.role(), identity);
  }

  public static RoostException withdrawal(String owner) {
    return new RoostException(
        ErrorCode.DENIED, "The credential of " + owner + " was withdrawn. Ask an admin");
  }

  private long serialOf(String owner) {
    return heard.get().getSerialsOrDefault(owner, 0);
  }
}
