# Replacing a lost credential

**Problem.** An analyst's key is an HMAC of her name, so every file of one name was the same. After `withdraw`, `credential` wrote the dead secret again and reported success, and `withdraw --undo` revived the lost file too. An independent tester (a model) showed that with `lost-credential-cannot-be-replaced`.

| Option | Verdict |
|---|---|
| A new name, and a `chown` of her folders | Her shares, groups, quota and trail would all have to follow |
| The same identity with another key | Each node and each S3 endpoint would need the newest key before it could check anything. Tickets and open connections name only the identity, so they would live on |
| **A serial in the identity** | Chosen, and the only one built. S3 keys, tokens and tickets all derive from the identity, so one check ends them all |

**A rotation ends all lower serials, and no others.** So a node that lags accepts the new file at once, and never has to ask whether a refusal still holds. What a worker remembers of lost changes merges by taking the greater.

**The serial is the log's time,** or one more than the last if that is greater. After a restore, a counter would give out a number again, and so the very file that was lost.

**It is written as `analyst:NAME..SERIAL`,** which the released clients and S3 endpoints take for a name. With a colon they would take the file for a cluster's secret. A name of over 34 characters then needs a new client.

**A rotation ends a withdrawal.** Otherwise the admin would first have to undo that, and so revive the lost file for a moment. It doesn't end her jobs, which have credentials of their own, since a planned rotation should not cost a night's scan.

**A member that lags** looks again after it has caught up for a read. A worker that hears no leader names the reader's identity when it asks whether a ticket holds.

## Limits

- Scripts make client files between `init` and the first start, so `credential` still works if no metadata node listens. It can't tell that from a later stop. It warns that the file is neither checked nor audited. `--rotate` needs the cluster.
- Of several rotations of one name at once, the last wins. The others write no file. They once said that she was withdrawn, and now name both causes, which have one error code.
- Until `upgrade finish`, nothing can be rotated, and issuing is not audited.
- Whoever holds `admin.conf` can derive any analyst's key without the cluster, and so without an entry in the trail.
- A restore forgets a rotation if no worker that heard of it returns. It also brings back a withdrawal that the rotation had ended. Rotate again in both cases.

**Tests.** `RotationsTest`, `AnalystIdentityTest`, and `RotationTest` on a cluster.
