package roost.client;

import java.util.List;
import roost.wire.proto.WorkerInfo;

/** A stretch of a file that lies in one block, and the workers that hold it. */
public record FileLocation(long offset, long length, List<WorkerInfo> replicas) {}
