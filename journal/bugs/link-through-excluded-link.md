# A withdrawn batch came in by a link to one of its own links

Found by an independent model tester (`clients6`).

**How it showed.** The batch's files were links into a store, as git-annex and DVC leave them. `import --exclude b2` stored `current/x -> ../b2/x`, and said nothing.

**Cause.** Only the end of a chain of links was compared with what is excluded.

**Fix.** So is each link on the way. A path that only passes through an excluded folder, by `b2/..`, is still imported.

**Test.** `ImporterTest.norByALinkToAnExcludedFileThatIsItselfALink`. **Cost.** With exclusions, one more look-up for each name of a path. Not timed.
