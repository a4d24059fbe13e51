package roost.meta.commands;

import roost.consensus.Transaction;
import roost.meta.access.Rotations;
import roost.meta.access.Withdrawals;
import roost.meta.audit.Deeds;
import roost.meta.namespace.Actor;
import roost.meta.rules.Audit;
import roost.meta.rules.CommandRules;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Published;
import roost.meta.rules.QuotaCheck;
import roost.meta.rules.RightsChange;
import roost.meta.rules.Terms;
import roost.meta.rules.Terms.Frozen;
import roost.meta.rules.Terms.Senders;
import roost.meta.rules.Terms.Witness;
import roost.meta.rules.Terms.Work;
import roost.meta.rules.Touched;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.IssueCredential;
import roost.wire.proto.Withdraw;

/** Tells an admin the serial of an analyst's credential, which a rotation first raises. */
record IssueCredentialRules(IssueCredential request) implements CommandRules {
  @Override
  public Terms terms() {
    Senders senders = request.getRemembered() == 0 ? Senders.ADMINS : Senders.LEADER;
    return new Terms(senders, Witness.ON_SUCCESS, Frozen.ALLOWED, Work.UNBOUNDED);
  }

  @Override
  public void checkLimits() {}

  @Override
  public Published published() {
    return Published.NOTHING;
  }

  /** A late rotation must not undo a withdrawal either. */
  @Override
  public Touched touched() {
    return request.getRotate() ? Touched.allOf(Command.KindCase.WITHDRAW) : Touched.NOTHING;
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) {}

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    Transaction store = entry.store();
    String analyst = request.getAnalyst();
    int format = entry.actor().format();
    Withdrawals.requireAnalyst(analyst);
    if (request.getRemembered() != 0) {
      if (Rotations.raise(store, analyst, request.getRemembered())) {
        Withdrawals.noteRemembered(store, format);
      }
      return RightsChange.endedAgain(format);
    }
    long present = Rotations.serialOf(store, analyst);
    if (request.getRotate()) {
      // A count would come again after a restore, and with it a credential that was ended.
      long next = Math.max(present + 1, entry.actor().millis());
      var _ = Rotations.raise(store, analyst, next);
      Withdrawals.apply(
          store,
          entry.index(),
          format,
          Withdraw.newBuilder().setAnalyst(analyst).setUndo(true).build());
      entry.reply().setSerial(next);
      return RightsChange.ended(RightsChange.Notice.NEW_INDEX);
    }
    if (Withdrawals.has(store, analyst)) {
      throw new RoostException(
          ErrorCode.DENIED,
          analyst
              + " is withdrawn, so her credential wouldn't work. Give --rotate to let her in with a new one");
    }
    entry.reply().setSerial(present);
    return RightsChange.NONE;
  }

  @Override
  public Audit audit() {
    return Audit.of(
        Deeds.detailed(
            Deeds.deed(request.getRotate() ? "rotate" : "credential"), request.getAnalyst()));
  }
}
