# A drained worker stayed a notary

A cluster had six machines, five of them with a metadata node. The sixth was drained and switched off. Then two machines died, and reads and writes stopped until `roost meta recover` ran.

`PanelChoice` only ranked a draining worker last. So it kept its seat where fewer than four others could sit.

Now a draining worker is never chosen, even if that leaves the panel empty. `PanelChoiceTest` covers it.
