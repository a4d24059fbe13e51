package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.createFiles;
import static roost.wire.proto.ErrorCode.ALREADY_EXISTS;
import static roost.wire.proto.ErrorCode.DENIED;
import static roost.wire.proto.ErrorCode.INVALID;
import static roost.wire.proto.ErrorCode.NOT_FOUND;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.meta.audit.AuditTrail;
import roost.meta.jobs.Accounts;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.OpenUploads;
import roost.meta.tables.Table;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.AuditRequest;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.CompleteUpload;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;
import roost.wire.proto.ObjectFacts;
import roost.wire.proto.Reply;
import roost.wire.proto.SetQuota;
import roost.wire.proto.Withdraw;

class UploadsTest {
  private static final String PATH = "/ann/big";

  private TestLog log = TestLog.withBlock();
  private long upload;

  UploadsTest() throws IOException {
    log.countAll();
    upload =
        change(ChangeObject.newBuilder().setBeginUpload(ObjectFacts.getDefaultInstance()))
            .getUpload();
    addPart(2, 20);
    addPart(1, 1000);
    addPart(1, 10);
    addPart(3, 30);
  }

  @Test
  void onlyTheChosenPartsStayAndTheyAppearAtOnce() throws IOException {
    assertThat(log.paths()).isEmpty();

    complete(1, 2);

    assertThat(log.link(PATH).getFile().getExtentsList())
        .map(Extent::getLength)
        .containsExactly(10L, 20L);
    assertThat(log.liveBytes()).isEqualTo(Frames.storedLength(10) + Frames.storedLength(20));
    assertRefused(NOT_FOUND, "no upload", () -> addPart(4, 1));
    assertThat(log.rows(Table.UPLOADS) + log.rows(Table.PARTS)).isZero();
  }

  @Test
  void aRefusalKeepsTheUpload() throws IOException {
    assertRefused(INVALID, "Part 1", () -> complete(1, 1));
    log.run(by("ann", createFiles(log.file(PATH, 1))));
    assertRefused(ALREADY_EXISTS, PATH, () -> complete(1, 2));

    assertThat(log.rows(Table.PARTS)).isEqualTo(3);
  }

  @Test
  void theSpaceOfAnAbandonedUploadComesBack() throws IOException {
    log.timeMillis += Duration.ofHours(23).toMillis();
    addPart(4, 40);
    long due = log.timeMillis + Duration.ofDays(1).toMillis() + 1;
    assertThat(OpenUploads.abandoned(log.store, due - 1, 0)).isEmpty();

    for (ChangeObject abort : OpenUploads.abandoned(log.store, due, 0)) {
      log.run(Command.newBuilder().setChangeObject(abort));
    }

    assertThat(log.liveBytes()).isZero();
    assertThat(log.rows(Table.UPLOADS) + log.rows(Table.PARTS)).isZero();
  }

  @Test
  void aPurgeEndsTheUploadsToItsPath() throws IOException {
    log.run(by("ann", createFiles(log.file(PATH, 1))));
    log.run(by("ann", TestLog.remove(PATH, false)));

    log.run(by("ann", TestLog.purge(PATH)));

    assertThat(log.rows(Table.UPLOADS) + log.rows(Table.PARTS)).isZero();
  }

  @Test
  void aHostsPurgeEndsAllUploadsBelowItsFolderAndAGuestsOnlyHerOwn() throws IOException {
    log.run(by("ann", TestLog.makeFolder("/ann")));
    log.run(by("ann", TestLog.share("/ann", it -> it.addWrite("bob"))));
    begin("bob", PATH);
    assertThat(log.run(by("bob", TestLog.purge(PATH))).getPurged().getAny()).isTrue();
    assertThat(log.rows(Table.UPLOADS)).isOne();
    assertThat(log.rows(Table.PARTS)).isEqualTo(3);

    begin("ann", "/annex/other");
    for (int i = 0; i < 3000; i++) {
      begin("bob", "/ann/many/" + i);
    }
    Command.Builder purge = by("ann", TestLog.purge("/ann"));
    int entries = 0;
    do {
      purge.getPurgeBuilder().setFromId(log.run(purge).getPurged().getNextId());
      entries++;
    } while (purge.getPurge().getFromId() != 0);

    assertThat(entries).isGreaterThan(1);
    assertThat(log.rows(Table.UPLOADS)).isOne();
    assertThat(log.paths()).isEmpty();
    assertThat(log.liveBytes()).isZero();
  }

  private void begin(String who, String path) throws IOException {
    ChangeObject.Builder begin =
        ChangeObject.newBuilder().setPath(path).setBeginUpload(ObjectFacts.getDefaultInstance());
    log.run(by(who, Command.newBuilder().setChangeObject(begin)));
  }

  @Test
  void partsCountInTheirOwnersQuotaUntilTheyGo() throws IOException {
    SetQuota.Builder quota = SetQuota.newBuilder();
    quota.getAccountBuilder().setOwner("ann");
    quota.getChangeBuilder().setBytes(100);
    log.run(by("admin", Command.newBuilder().setSetQuota(quota)));

    assertRefused(DENIED, "quota", () -> addPart(4, 41));
    addPart(4, 40);
    complete(1, 2);

    assertThat(new Accounts(log.store).ofOwner("ann").getBytes()).isEqualTo(30);
  }

  @Test
  void anOwnerWithNothingButPartsIsAmongTheOwners() {
    assertThat(new Accounts(log.store).owners())
        .map(use -> use.getAccount().getOwner() + " " + use.getBytes())
        .contains("ann 60");
  }

  @Test
  void aPartThatIsDeniedIsInTheAuditTrailFromFormatSeven() throws IOException {
    log = TestLog.withBlock(6);
    log.countAll();
    begin("ann", PATH);
    upload = log.index;
    addPart(1, 1);
    log.run(by("admin", Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("ann"))));
    assertRefused(DENIED, "", () -> addPart(2, 1));
    log.format = 7;
    assertRefused(DENIED, "", () -> addPart(3, 1));

    AuditRequest hers = AuditRequest.newBuilder().setWho("ann").build();
    assertThat(AuditTrail.page(log.store, hers, "admin").getEntriesList())
        .map(entry -> entry.getAction() + " " + entry.getPathsList() + " " + entry.getRefused())
        .containsExactly("write [" + PATH + "] true");
  }

  @Test
  void partsCountInTheirFoldersQuotaWheneverTheyCame() throws IOException {
    SetQuota.Builder quota = SetQuota.newBuilder();
    quota.getAccountBuilder().setPath("/");
    quota.getChangeBuilder().setBytes(100);
    log.run(by("admin", Command.newBuilder().setSetQuota(quota)));

    addPart(4, 30);
    addPart(4, 35);
    assertRefused(DENIED, "quota", () -> addPart(5, 6));
    complete(1, 2);
    assertThat(new Accounts(log.store).onTheWayTo(FilePath.parse("/")).getFirst().getBytes())
        .isEqualTo(30);
  }

  private void addPart(int number, long size) throws RoostException {
    NamedFile.Builder part = log.file(PATH, size).toBuilder();
    part.getPartBuilder().setUpload(upload).setNumber(number);
    log.run(by("ann", createFiles(part.build())));
  }

  private void complete(int... numbers) throws RoostException {
    CompleteUpload.Builder complete = CompleteUpload.newBuilder().setUpload(upload);
    IntStream.of(numbers).forEach(number -> complete.addPartsBuilder().setNumber(number));
    change(ChangeObject.newBuilder().setCompleteUpload(complete));
  }

  private Reply change(ChangeObject.Builder change) throws RoostException {
    return log.run(by("ann", Command.newBuilder().setChangeObject(change.setPath(PATH))));
  }
}
