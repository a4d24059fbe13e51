package roost.meta.blocks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WriteReceipt;

/**
 * Lets a command name only bytes that its sender wrote, and that are synced. The leader checks this
 * before it logs the command, so that neither the log nor the state carries receipts.
 */
public final class ReceiptCheck {
  private static final Comparator<WriteReceipt> BY_START =
      Comparator.comparingLong(WriteReceipt::getStart);

  private final Receipts receipts;

  /** Thousands of small files share one. */
  private final Set<WriteReceipt> genuine = new HashSet<>();

  private ReceiptCheck(Receipts receipts) {
    this.receipts = receipts;
  }

  /** Takes the receipts out of a command. Fails with INVALID if they leave any byte uncovered. */
  public static void redeem(Command.Builder command, Receipts receipts) throws RoostException {
    ReceiptCheck check = new ReceiptCheck(receipts);
    if (command.hasCreateFiles()) {
      check.redeem(command.getCreateFilesBuilder().getFilesBuilderList());
    } else if (command.hasSubmitJob()) {
      check.redeem(command.getSubmitJobBuilder().getAttachmentsBuilderList());
    } else if (command.hasRecordResults()) {
      for (TaskResult.Builder result : command.getRecordResultsBuilder().getResultsBuilderList()) {
        check.redeem(result.getFilesBuilderList());
      }
    }
  }

  private void redeem(List<NamedFile.Builder> files) throws RoostException {
    for (NamedFile.Builder file : files) {
      FileData data = file.getData();
      Map<Long, List<WriteReceipt>> byBlock = genuineByBlock(data.getReceiptsList());
      for (Extent extent : data.getExtentsList()) {
        if (!covers(byBlock.getOrDefault(extent.getBlock(), List.of()), extent)) {
          throw new RoostException(
              ErrorCode.INVALID,
              """
              Cannot save %s: its writer has no receipt for the bytes from %d in block %s. \
              Nothing was saved. Write it again\
              """
                  .formatted(
                      file.getPath(), extent.getOffset(), Frames.blockName(extent.getBlock())));
        }
      }
      file.setData(data.toBuilder().clearReceipts());
    }
  }

  private Map<Long, List<WriteReceipt>> genuineByBlock(List<WriteReceipt> offered) {
    Map<Long, List<WriteReceipt>> byBlock = new HashMap<>();
    for (WriteReceipt receipt : offered) {
      if (genuine.contains(receipt) || (receipts.isGenuine(receipt) && genuine.add(receipt))) {
        byBlock.computeIfAbsent(receipt.getBlock(), _ -> new ArrayList<>()).add(receipt);
      }
    }
    byBlock.values().forEach(inBlock -> inBlock.sort(BY_START));
    return byBlock;
  }

  /** An extent runs over several sessions if its writer borrowed the same block again. */
  private static boolean covers(List<WriteReceipt> inOrder, Extent extent) {
    long covered = extent.getOffset();
    for (WriteReceipt receipt : inOrder) {
      if (receipt.getStart() <= covered) {
        covered = Math.max(covered, receipt.getEnd());
      }
    }
    return covered >= Frames.storedEnd(extent);
  }
}
