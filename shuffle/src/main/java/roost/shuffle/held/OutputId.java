package roost.shuffle.held;

/** A map's output. Attempts that made the same bytes have the same id, and others never mix. */
public record OutputId(int map, long digest) {}
