# A large Hadoop write to a taken name failed with Roost's own exception

The fault runner found it, with all clients: another client saved a name in the moment between a Hadoop `create` and its first write, of 865 kB. The runner took the error for a failed call. No byte was wrong.

A file of over 256 KiB checks its name as it starts to stream. The connector gave Hadoop's types only to the errors of a close, so a program that catches `FileAlreadyExistsException` missed this one. By reading, `82908b40` does the same.

Now writes translate their errors too. `ConnectorTest.aLargeLoserHearsTheSameFromItsWrite` failed before. It costs nothing.
