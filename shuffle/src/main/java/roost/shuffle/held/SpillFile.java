package roost.shuffle.held;

import java.nio.file.Path;

/**
 * Pieces end to end, shelf by shelf. Its index is in memory only.
 *
 * @param id stands for the file at the throttle, which tells seeks from sequential access
 */
record SpillFile(Path path, long id) {}
