package roost.shuffle.home;

/** A lot that has all of a selection. */
record Records(Lot lot, Selection selection) {}
