# Switches that are off by default

The comment beside each of these switches says what it gains and when to turn it on. This page has the failure that decided its default.
None of the gains was measured, since each is a matter of safety and not of speed.

| switch | why it is off | how we found out |
|---|---|---|
| `accept-loss --trust` | A thief's forgeries look the same as an honest train's unsigned writes. | [N91](bugs/N91-accept-loss-lets-a-linked-thiefs-forgery-in.md) |
| `accept-loss --force` | Writes that could still be entered again would be given up unread. | [L2](bugs/L2-synced-while-only-copies-wait-in-salvage.md) |
| `backup --overwrite` | The file may be the only copy of older data. | [L18](bugs/L18-overlapping-backups-leave-an-empty-file.md) |
| `backup --allow-damaged-files` | The backup lacks a part of each damaged file. | [N942](bugs/N942-passing-read-error-leaves-a-hole-in-a-backup.md) |
| `export --overwrite` | The file may be the only copy of older data. | [L15](bugs/L15-export-is-renamed-before-it-is-on-disk.md) |
| `--allow-partial`, and its equivalent in each client | A restoring replica may deny a record that exists. | [L6](bugs/L6-restoring-replica-answers-with-nothing.md) |
| `serve --fleet` | Only the operator knows the fleet's name. | [S10](bugs/S10-stolen-train-names-depots-apart.md) |
| `serve --new-name` | Only a depot that is down may know that the name has had another disk. | [Asking everybody](asking-everybody.md) |
| `serve --new-fleet` | A depot cannot tell a new fleet from a lost disk. | [W6](bugs/W6-empty-depot-founds-a-fleet-beside-the-data.md) |
| `serve --http-tls` | Every client must then trust the fleet's authority. | [S11](bugs/S11-revoked-key-collects-admin-token.md) |
| `serve --isolated` | Such a replica never converges. | [The list of bugs](bugs.md), under the flag's name |
