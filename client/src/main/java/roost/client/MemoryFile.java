package roost.client;

import java.nio.ByteBuffer;

/**
 * A file that a program has made in memory.
 *
 * @param name its path below the folder that it is put into
 * @param content its remaining bytes, which must not change until the put returns
 */
public record MemoryFile(String name, ByteBuffer content) {}
