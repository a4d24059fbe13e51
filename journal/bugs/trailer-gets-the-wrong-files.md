# A part's trailer went to another file

Found by an independent tester (a model): `trailer-gets-the-wrong-files`. Reducers created a file before they wrote to their part.

**Cause.** A piece's first file at the top of the output was taken for its part.

**Fix.** A task lists its part first, and the join takes only files with the part's name. The log's rule is unchanged, so it costs no format.

**Tests.** `PiecesTest`, and `AttemptTest.aPartThatOnlyOnePieceWroteToGetsNoTrailer`.
