package roost.meta.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.access.Members;
import roost.meta.namespace.Attic;
import roost.meta.namespace.AtticBills;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderQuotas;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.OpenUploads;
import roost.meta.namespace.QuotaRecounts;
import roost.meta.namespace.Snapshots;
import roost.meta.namespace.Trash;
import roost.meta.namespace.Tree;
import roost.meta.stored.FolderQuota;
import roost.meta.stored.FolderRecord;
import roost.meta.stored.Link;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.Account;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Quota;
import roost.wire.proto.SetQuota;
import roost.wire.proto.Totals;
import roost.wire.proto.Use;

/**
 * What folders and owners use, from their totals, the trash, the attic and the running jobs. No
 * tree is walked.
 */
public record Accounts(View view, int format) {
  /**
   * Earlier formats missed new parents and what was older than a quota, and counted temporary
   * files.
   */
  public static final int EXACT_SINCE_FORMAT = 6;

  private static final int FRAGMENTS_FREE_SINCE_FORMAT = 8;
  private static final FilePath FRAGMENTS = new FilePath(List.of(Layout.FRAGMENTS_FOLDER));

  /** By the newest rules. */
  public Accounts(View view) {
    this(view, Versions.format());
  }

  public static void setQuota(Transaction store, long index, int format, SetQuota request)
      throws RoostException {
    FolderTotals.requireComplete(store);
    Account account = request.getAccount();
    if (account.hasOwner()) {
      Members.requireNames(List.of(account.getOwner()), false);
      Quota quota = changed(new Accounts(store).quotaOf(account.getOwner()), request.getChange());
      store.put(ownerKey(account.getOwner()), quota.toByteArray());
      return;
    }
    Link link = Tree.current(store).get(FilePath.parse(account.getPath()));
    if (Snapshots.idOf(link) != 0) {
      throw new RoostException(
          ErrorCode.INVALID, account.getPath() + " is frozen, so it needs no quota");
    }
    if (link.hasFile()) {
      throw new RoostException(
          ErrorCode.INVALID, account.getPath() + " is a file. Only a folder has a quota");
    }
    FolderQuota stored =
        Objects.requireNonNullElse(
            FolderQuotas.of(store, link.getFolder()),
            FolderQuota.newBuilder().setSince(index).build());
    Quota quota = changed(stored.getQuota(), request.getChange());
    if (limits(quota)) {
      FolderQuotas.save(store, link.getFolder(), stored.toBuilder().setQuota(quota));
      if (format >= EXACT_SINCE_FORMAT) {
        QuotaRecounts.begin(store, link.getFolder());
      }
    } else {
      FolderQuotas.forget(store, link.getFolder());
    }
  }

  /** Each folder with a quota on the way to a path, from the root down. */
  public List<Use> onTheWayTo(FilePath path) {
    return FolderQuotas.onTheWayTo(view, path).entrySet().stream()
        .map(folder -> ofFolder(folder.getKey(), folder.getValue()))
        .toList();
  }

  /** All who have a file, an unfinished upload, a running job or a quota, in name order. */
  public List<Use> owners() {
    Set<String> owners = new TreeSet<>(FolderTotals.read(view, Tree.ROOT).getOwnedMap().keySet());
    owners.addAll(FolderTotals.read(view, Trash.FOLDER).getOwnedMap().keySet());
    owners.addAll(FolderTotals.read(view, Attic.FOLDER).getOwnedMap().keySet());
    owners.addAll(OpenUploads.owners(view));
    List<RunningJob> running = running();
    running.forEach(job -> owners.add(job.getOwner()));
    try (View.Cursor quotas = Table.OWNER_QUOTAS.scan(view)) {
      while (quotas.next()) {
        if (quotas.value().length > 0) {
          owners.add(new String(quotas.key(), UTF_8).substring(1));
        }
      }
    }
    owners.remove("");
    FolderRecord named = FolderTotals.read(view, Tree.ROOT);
    FolderRecord removed = FolderTotals.read(view, Trash.FOLDER);
    return owners.stream().map(owner -> ofOwner(owner, named, removed, running)).toList();
  }

  public Use ofOwner(String owner) {
    return ofOwner(
        owner,
        FolderTotals.read(view, Tree.ROOT),
        FolderTotals.read(view, Trash.FOLDER),
        running());
  }

  private Use ofOwner(
      String owner, FolderRecord named, FolderRecord removed, List<RunningJob> running) {
    FolderRecord frozen = FolderTotals.read(view, Attic.FOLDER);
    Totals billed = AtticBills.balanceOf(view, owner);
    long removedBytes =
        billed.getBytes()
            + removed.getOwnedBytesOrDefault(owner, 0)
            + frozen.getOwnedBytesOrDefault(owner, 0);
    Use.Builder use =
        Use.newBuilder()
            .setAccount(Account.newBuilder().setOwner(owner))
            .setQuota(quotaOf(owner))
            .setBytes(
                named.getOwnedBytesOrDefault(owner, 0)
                    + removedBytes
                    + OpenUploads.bytesOf(view, owner))
            .setFiles(
                named.getOwnedOrDefault(owner, 0)
                    + removed.getOwnedOrDefault(owner, 0)
                    + frozen.getOwnedOrDefault(owner, 0)
                    + billed.getFiles())
            .setRemovedBytes(removedBytes);
    List<RunningJob> hers = running.stream().filter(job -> job.getOwner().equals(owner)).toList();
    return withOutputs(use.setRunningJobs(hers.size()), hers);
  }

  public Use ofFolder(long folder, FilePath path) {
    FolderQuota stored =
        Objects.requireNonNullElse(FolderQuotas.of(view, folder), FolderQuota.getDefaultInstance());
    Totals below = FolderTotals.read(view, folder).getTotals();
    Use.Builder use =
        Use.newBuilder()
            .setAccount(Account.newBuilder().setPath(path.toString()))
            .setQuota(stored.getQuota())
            .setBytes(below.getBytes() + stored.getRemovedBytes() + stored.getUploadedBytes())
            .setFiles(below.getFiles() + stored.getRemovedFiles())
            .setRemovedBytes(stored.getRemovedBytes());
    return withOutputs(
        use,
        stored.getJobsCount() == 0
            ? List.of()
            : running().stream()
                .filter(job -> stored.getJobsList().contains(job.getId()))
                .toList());
  }

  private Use withOutputs(Use.Builder use, List<RunningJob> jobs) {
    for (RunningJob job : jobs) {
      for (long folder : countedFolders(job)) {
        Totals written = outputIn(folder);
        use.setBytes(use.getBytes() + written.getBytes())
            .setFiles(use.getFiles() + written.getFiles());
      }
    }
    return use.build();
  }

  /**
   * What a job's hidden folder holds, without fragments: a slow machine decides whether there are
   * any, and must not decide whether the job fits.
   */
  public Totals outputIn(long jobsFolder) {
    Totals all = FolderTotals.read(view, jobsFolder).getTotals();
    Link top =
        format < FRAGMENTS_FREE_SINCE_FORMAT
            ? null
            : Tree.current(view, jobsFolder).find(FRAGMENTS);
    if (top == null || top.hasFile()) {
      return all;
    }
    Totals fragments = FolderTotals.read(view, top.getFolder()).getTotals();
    return all.toBuilder()
        .setBytes(all.getBytes() - fragments.getBytes())
        .setFiles(all.getFiles() - fragments.getFiles())
        .setFolders(all.getFolders() - fragments.getFolders() - 1)
        .build();
  }

  private static List<Long> countedFolders(RunningJob job) {
    if (job.getStage() > job.getLastStage()) {
      // An earlier format logged the job, so all its stages count.
      return Stream.concat(Stream.of(job.getFolder()), job.getTemporaryFoldersList().stream())
          .toList();
    }
    return job.getStage() == job.getLastStage() ? List.of(job.getFolder()) : List.of();
  }

  public Quota quotaOf(String owner) {
    return Values.orEmpty(view, ownerKey(owner), Quota.parser());
  }

  public static boolean limits(Quota quota) {
    return quota.hasBytes() || quota.hasFiles();
  }

  private List<RunningJob> running() {
    return new JobRecords(view).index().getRunningList();
  }

  private static Quota changed(Quota quota, Quota change) {
    Quota.Builder changed = quota.toBuilder().mergeFrom(change);
    if (changed.getBytes() < 0) {
      changed.clearBytes();
    }
    return (changed.getFiles() < 0 ? changed.clearFiles() : changed).build();
  }

  private static byte[] ownerKey(String owner) {
    return Table.OWNER_QUOTAS.key(owner.getBytes(UTF_8));
  }
}
