package roost.client;

import java.io.IOException;
import java.util.List;
import roost.client.cluster.RoostPaths;
import roost.wire.MetaClient;
import roost.wire.access.AnalystIdentity;
import roost.wire.access.Credential;
import roost.wire.methods.AccessMethods;
import roost.wire.proto.Account;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.AuditPage;
import roost.wire.proto.AuditRequest;
import roost.wire.proto.ChangeGroup;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.IssueCredential;
import roost.wire.proto.PathRights;
import roost.wire.proto.People;
import roost.wire.proto.Quota;
import roost.wire.proto.RightsRequest;
import roost.wire.proto.SetQuota;
import roost.wire.proto.Share;
import roost.wire.proto.Use;
import roost.wire.proto.Withdraw;

/**
 * Who may use which folders. Thread-safe. A share names analysts, groups as {@code @GROUP}, and
 * {@code @everyone}. It holds for all below its folder.
 */
public final class Access {
  /** Receives the audit trail. */
  public interface Visitor {
    void visit(AuditEntry entry) throws IOException;
  }

  private final MetaClient meta;

  public Access(MetaClient meta) {
    this.meta = meta;
  }

  /**
   * For a folder's owner or an admin. Those who may write can't read others' files for that alone.
   */
  public void share(String folder, List<String> readers, List<String> writers) throws IOException {
    change(folder, readers, writers, List.of());
  }

  /** Takes their shares of the folder and of those below it. Their jobs that needed one fail. */
  public void revoke(String folder, List<String> who) throws IOException {
    change(folder, List.of(), List.of(), who);
  }

  /** Revokes and then shares, in one step. */
  public void change(
      String folder, List<String> readers, List<String> writers, List<String> revoked)
      throws IOException {
    Share.Builder share = Share.newBuilder().setPath(RoostPaths.normalize(folder));
    meta.mutate(
        Command.newBuilder()
            .setShare(share.addAllRead(readers).addAllWrite(writers).addAllRevoke(revoked)));
  }

  /** The owners and shares that give rights on a path, from the root down. */
  public List<PathRights.Folder> rights(String path) throws IOException {
    RightsRequest request = RightsRequest.newBuilder().setPath(RoostPaths.normalize(path)).build();
    return meta.call(AccessMethods.RIGHTS, request).getFoldersList();
  }

  /** For admins. A group exists for as long as it has members. */
  public void changeGroup(String group, List<String> added, List<String> removed)
      throws IOException {
    ChangeGroup.Builder change = ChangeGroup.newBuilder().setName(group);
    meta.mutate(Command.newBuilder().setChangeGroup(change.addAllAdd(added).addAllRemove(removed)));
  }

  /** All groups, and who has been withdrawn. */
  public People people() throws IOException {
    return meta.call(AccessMethods.PEOPLE, Empty.getDefaultInstance());
  }

  /** For admins: voids an analyst's credential, tokens and S3 keys, and fails her running jobs. */
  public void withdraw(String analyst) throws IOException {
    meta.mutate(Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst(analyst)));
  }

  /**
   * For admins: an analyst's present credential, whose issue the audit trail records. Fails with
   * DENIED if she is withdrawn, unless it is rotated.
   *
   * @param rotate makes a new one, which ends all earlier ones and a withdrawal
   */
  public Credential issue(String analyst, boolean rotate) throws IOException {
    IssueCredential.Builder issue =
        IssueCredential.newBuilder()
            .setAnalyst(Credential.ownerName(Credential.analyst(analyst)))
            .setRotate(rotate);
    long serial = meta.mutate(Command.newBuilder().setIssueCredential(issue)).getSerial();
    return meta.rpc().credential().issue(new AnalystIdentity(analyst, serial).text()).orElseThrow();
  }

  /** For admins: her old credential works again. */
  public void readmit(String analyst) throws IOException {
    meta.mutate(
        Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst(analyst).setUndo(true)));
  }

  /**
   * Lists who did what, oldest first. A read shows a moment later. An admin sees all. An analyst
   * sees her own entries, and everybody's for a path that she owns.
   *
   * @param who only this owner's, unless it is empty
   * @param path only what concerned this path or lay below it, unless it is empty
   */
  public void audit(String who, String path, Visitor visitor) throws IOException {
    AuditRequest.Builder request =
        AuditRequest.newBuilder()
            .setWho(who)
            .setPath(path.isEmpty() ? "" : RoostPaths.normalize(path));
    do {
      AuditPage page = meta.call(AccessMethods.AUDIT, request.build());
      for (AuditEntry entry : page.getEntriesList()) {
        visitor.visit(entry);
      }
      request.setFrom(page.getNext());
    } while (request.getFrom() != 0);
  }

  /**
   * For admins. Limits that {@code change} lacks stay as they are, and negative ones are lifted.
   */
  public void setQuota(Account account, Quota change) throws IOException {
    meta.mutate(
        Command.newBuilder()
            .setSetQuota(SetQuota.newBuilder().setAccount(normalized(account)).setChange(change)));
  }

  /**
   * For a path, the use of each folder on its way that has a quota. For an empty account, every
   * owner's.
   */
  public List<Use> use(Account account) throws IOException {
    return meta.call(AccessMethods.USE, normalized(account)).getUsesList();
  }

  private static Account normalized(Account account) throws IOException {
    return account.hasPath()
        ? Account.newBuilder().setPath(RoostPaths.normalize(account.getPath())).build()
        : account;
  }
}
