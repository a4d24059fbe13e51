# Any guest's share kept another's file open

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** An open file stayed readable after its reader had left the group.

**Cause.** `Rights.holds` accepted any guest's share of the folder.

**Fix.** A ticket that rested on a host's share needs one still. One that rested on a guest's right names the file's owner.

**Test.** `PrivacyTest.anOpenFileIsClosedThoughAnotherGuestsShareStays`.

**Cost and limits.** That name is signed only from format 6 (`TicketsTest`), since released workers must accept the ticket. With one from before `upgrade finish`, an altered client could keep a guest's file open on another guest's right in the same folder.
