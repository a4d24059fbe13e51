package roost.meta.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import roost.consensus.View;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.Tree;
import roost.meta.stored.JobClaim;
import roost.meta.stored.JobInputStamps;
import roost.meta.stored.Link;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Digests;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.SubmitJob;

/**
 * Gives an output to one running job at a time. A request that would compute the same joins that
 * job, and any other is refused before it wastes a night.
 */
final class Retries {
  private static final int SINCE_FORMAT = 7;
  private static final int IMPORTS_APART_SINCE_FORMAT = 8;

  /** Past either of these, a file's whole folder stands for its side files. */
  private static final int MOST_SIDE_FILES = 16;

  private static final int MOST_STAMPS_FOR_SIDE_FILES = 2000;

  private Retries() {}

  /** Empty for a job that claims no output. */
  static Optional<JobClaim> claimOf(View view, Actor actor, SubmitJob request)
      throws RoostException {
    JobSpec spec = request.getSpec();
    if (actor.format() < SINCE_FORMAT || spec.getOutput().isEmpty()) {
      return Optional.empty();
    }
    // A retry may come after the deadline's time of day, which then names another day.
    JobSpec options =
        spec.toBuilder().clearCommand().clearJobCode().clearDeadlineMillis().clearOutput().build();
    return Optional.of(
        JobClaim.newBuilder()
            .setOutput(digest(FilePath.parse(spec.getOutput()).toString().getBytes(UTF_8)))
            .setOptions(digest(options.toByteArray()))
            .setInputs(digest(stampsOf(view, request).toByteArray()))
            .build());
  }

  /** The running job that a request joins, if any has its output. */
  static Optional<RunningJob> jobToJoin(View view, Actor actor, JobSpec spec, JobClaim claim)
      throws RoostException {
    Optional<RunningJob> found =
        new JobRecords(view)
            .index().getRunningList().stream()
                .filter(job -> job.hasClaim() && job.getClaim().getOutput() == claim.getOutput())
                .findAny();
    // No stamp shows what has come to an import's source.
    boolean readsOutside =
        actor.format() >= IMPORTS_APART_SINCE_FORMAT && JobRights.importTarget(spec) != null;
    if (found.isEmpty()
        || (found.get().getOwner().equals(actor.owner())
            && found.get().getClaim().equals(claim)
            && !readsOutside)) {
      return found;
    }
    RunningJob job = found.get();
    String difference =
        !job.getOwner().equals(actor.owner())
            ? "belongs to " + job.getOwner()
            : job.getClaim().getOptions() != claim.getOptions()
                ? "has other options"
                : readsOutside
                    ? "may miss what has changed in the source since it began"
                    : "reads files that have changed since";
    throw new RoostException(
        ErrorCode.ALREADY_EXISTS,
        "Job %d is already making %s, and %s. Wait for it, cancel it, or choose another output"
            .formatted(job.getId(), spec.getOutput(), difference));
  }

  private static JobInputStamps stampsOf(View view, SubmitJob request) throws RoostException {
    JobInputStamps.Builder stamps = JobInputStamps.newBuilder();
    for (NamedFile attachment : request.getAttachmentsList()) {
      FileData data = attachment.getData();
      stamps
          .addStampsBuilder()
          .setName(attachment.getPath())
          .setSize(data.getSize())
          .setContent(data.hasCrc32C() ? data.getMd5() : data.toByteString())
          .setCrc32C(data.getCrc32C());
    }
    Tree tree = Tree.current(view);
    for (FilePath path : Pins.readBy(request.getSpec())) {
      Link link = tree.get(path);
      stamp(view, path.toString(), link, stamps);
      if (link.hasFile() && !stampSideFiles(view, path, stamps)) {
        stamp(view, "", tree.get(path.parent()), stamps);
      }
    }
    return stamps.build();
  }

  /**
   * A file's readers also open those beside it that differ only in their last suffix. Returns false
   * if there may be more of them.
   */
  private static boolean stampSideFiles(View view, FilePath file, JobInputStamps.Builder stamps)
      throws RoostException {
    String stem = file.name().substring(0, file.name().lastIndexOf('.') + 1);
    if (stem.isEmpty() || stamps.getStampsCount() >= MOST_STAMPS_FOR_SIDE_FILES) {
      return stem.isEmpty();
    }
    List<String> found = new ArrayList<>();
    try {
      Tree.current(view)
          .page(
              file.parent(),
              stem,
              MOST_SIDE_FILES,
              (path, link) -> {
                String name = path.substring(path.lastIndexOf('/') + 1);
                if (name.startsWith(stem) && found.add(name) && link.hasFile()) {
                  stamp(view, name, link, stamps);
                }
              });
    } catch (RoostException refusal) {
      throw refusal;
    } catch (IOException e) {
      throw new UncheckedIOException("The visitor does no I/O", e);
    }
    return found.size() < MOST_SIDE_FILES;
  }

  private static void stamp(View view, String name, Link link, JobInputStamps.Builder stamps) {
    JobInputStamps.Stamp.Builder stamp =
        stamps.addStampsBuilder().setName(name).setBorn(link.getBorn());
    if (link.hasFile()) {
      FileData file = link.getFile();
      stamp
          .setSize(file.getSize())
          .setCrc32C(file.getCrc32C())
          .setContent(
              file.getExtentsCount() == 0 ? ByteString.EMPTY : file.getExtents(0).toByteString());
      return;
    }
    // A snapshot changes only by purges, which its totals show.
    stamp
        .setFolder(link.getFolder())
        .setSnapshot(link.getSeenIn())
        .setChanged(
            link.getSeenIn() != 0 ? 0 : FolderTotals.read(view, link.getFolder()).getChanged());
    FolderTotals.shown(view, link).ifPresent(stamp::setTotals);
  }

  private static long digest(byte[] bytes) {
    return ByteBuffer.wrap(Digests.of(bytes)).getLong();
  }
}
