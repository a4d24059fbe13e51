package roost.client;

/** A file, or a folder, whose size is 0. */
public record FileStatus(String path, boolean folder, long size) {}
