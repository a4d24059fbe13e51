package roost.wire.access;

/** Who has proved to be at the other end of a connection. */
public record Caller(Role role, String identity) {}
