package roost.api;

/** The keys from one up to, but without, another, in the order of their encoding. */
public record KeyRange<K>(K from, K to) {}
