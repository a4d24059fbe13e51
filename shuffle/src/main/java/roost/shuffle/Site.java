package roost.shuffle;

import java.util.concurrent.Semaphore;
import roost.shuffle.held.HeldPiece;
import roost.shuffle.held.PieceStore;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

/** What all jobs' shuffles on one worker share. */
record Site(
    WorkerInfo self,
    Rpc rpc,
    Throttle throttle,
    PieceStore store,
    Semaphore pushesOut,
    Semaphore pushesIn) {
  static final int MOST_PUSHES = 8;

  Site(WorkerInfo self, Rpc rpc, Throttle throttle, PieceStore store) {
    this(
        self,
        rpc,
        throttle,
        store,
        new Semaphore(MOST_PUSHES, true),
        new Semaphore(2 * MOST_PUSHES, true));
  }

  RoostException damaged(HeldPiece piece) {
    return new RoostException(
        ErrorCode.CORRUPT,
        "The output of map %d for partition %d failed its checksum on %s"
            .formatted(piece.map(), piece.partition(), self.getName()));
  }
}
