# An encrypted archive was skipped

Found by an independent model tester (`runners7`), after the fix for [other wrappings](wrapped-vcf-skipped.md).

**How it showed.** `batch2.tar.gz.enc`, or a VCF in zlib of level 4, was only counted as skipped. OBS_CT was 40 of 80.

**Cause.** Bytes that matched no listed signature were taken for harmless, and encryption was known only by a suffix after `.vcf`. The list lacked zlib's `785e`.

**Fix.** The burden is turned round. Bytes that still look random after decompression are an error, whatever made them, unless the file is named as a kind that is dense by nature.
Encrypted text is known by its armour anywhere in the first MiB, or by its suffix, and an archive may name no encrypted file.
At first only three openings at byte 0 counted, and another tester (`jobs11`) got S/MIME, PEM and armour in a tar past them. The list has `785e`.

**Test.** `SkippedFilesTest.whatLooksEncryptedIsNotSkipped` and the three after it.

**Cost.** A compressed side file of an unusual kind needs `--exclude`. A file of under 128 bytes is not judged, and an archive is still judged by the names in its first MiB.

**A harmless file was refused.** Another tester (`jobs11`) found that a detached `.sign` failed a scan as encrypted. It now counts as a signature, like `.sig` (`SkippedFilesTest.picturesDocumentsAndSignaturesAreOnlyCounted`).
Its `.der` certificate is still refused, by name and with the advice to `--exclude` it: `openssl cms -encrypt -outform DER` gives an encrypted batch the same suffix.
That let a whole signed batch pass as `.sign`, as one already did as `.sig` (`clients14`). Both suffixes now count only up to 8 KiB (`aFileTooLargeForASignatureMayHoldWhatItSigns`).
