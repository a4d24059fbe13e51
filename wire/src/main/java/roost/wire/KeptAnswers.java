package roost.wire;

import roost.wire.proto.KeptAnswer;

/** What a worker tells the scheduler of its kept shuffles. */
public final class KeptAnswers {
  private KeptAnswers() {}

  /** The same answer, whose layouts have only their ids. */
  public static KeptAnswer withoutKeys(KeptAnswer answer) {
    KeptAnswer.Builder bare = answer.toBuilder().setWithoutKeys(true);
    bare.getShufflesBuilderList().forEach(holding -> holding.getLayoutBuilder().clearKeys());
    return bare.build();
  }
}
