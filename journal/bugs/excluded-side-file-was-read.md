# A side file was read though `--exclude` named it

Found by an independent tester (a model).

**How it showed.** A wrong `a.sample` lay beside a BGEN that has its own ids. With `--exclude a.sample`, P was 0.91 for 8e-15, and no file was counted as skipped. A stale `.pvar` beside a `.pvar.zst` was read likewise.

**Cause.** Readers asked the engine for side files by name, and it never asked the job's format.

**Fix.** The engine finds no side file that `InputFormat.isExcluded` names. The same look-up decides whether kept output still fits, so a scan with the option reuses nothing that was read with that file. If the file is needed, the scan is refused.

**Tests.** `SampleFilesTest.anExcludedSampleFileIsSkipped` was seen failing for the count. `InputFilesTest.anExcludedSideFileIsAbsentAlsoForWhatIsKept` needs the fix to compile. The tester's script holds, also after a scan without the option.

**Cost.** None known.
