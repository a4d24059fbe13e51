# Limits of imports, S3 and the trash that stay

These were weighed on paper, and nothing was built for them.

| Limit | Why no fix was built |
|---|---|
| `put -` saves a crashed producer's bytes | No reader could tell. The kernel closes a dead process's pipe just as the process would have, so `printf a` and a program that prints `a` and crashes give the same reads and the same end. The exit status goes only to the parent, and may be gone before Roost starts |
| A Java `close` after the writer's exception saves the file | The stream gets the same calls as for a shorter file |
| `import` stores a file again that plain `rm` removed | That is the manual's remedy for a changed or damaged copy. Leaving out what is in the trash would break it, and would last only a day. A purge or an exclusion keeps a file out |
| bcftools and tabix can miss records | They reuse an index from the working folder without asking the endpoint. Old versions take a broken connection for the file's end, and HTTP has no other way to fail a body that has begun |
| On full disks the trash can go in seconds | With a minimum age, `rm` would no longer make room, and writes and repairs would be refused while `df` shows space. A repair that waits puts a saved file at risk for a removed one |
