package roost.client.tree;

/**
 * A file or an empty folder that a put has found.
 *
 * @param target its path in Roost
 */
record LocalFile(Source source, String target, boolean folder, long size) {}
