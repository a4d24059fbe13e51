package roost.shuffle;

import roost.shuffle.held.PieceStore;
import roost.throttle.Throttle;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

/** What all jobs' shuffles on one worker share. */
record Site(WorkerInfo self, Rpc rpc, Throttle throttle, PieceStore store) {}
