package roost.client.tree;

import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/**
 * A file or an empty folder that a put has found.
 *
 * @param target its path in Roost
 */
record LocalFile(Path source, String target, boolean folder, long size, FileTime modified) {}
