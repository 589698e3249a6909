# Tests changed with the manual

| old test | it demanded | why it changed | what replaces it |
|---|---|---|---|
| `RunbookFoldersTest.aReplicaGoesBackOnlyWithTheRevocationsInItsTlsFolder` | The runbook's way back to an older release first copies `revoked.pem` into the `tls` folder, since the replica would forget the revocations in its data folder. | An upgraded folder cannot go back, so that procedure is gone. | `aReplacedDepotGetsItsTlsFolderOnlyAfterTheOldKeyIsRevoked` holds the same danger for the procedure in which a depot still forgets its revocations. |
| `RunbookCertificatesIT.aDepotThatGoesBackStillRefusesATrainThatWasRevokedElsewhere` | A depot that follows that step, and has lost its saved revocations and its only peer, refuses a revoked train. | The same. | `aDepotWithANewTlsFolderStillRefusesATrainThatWasRevokedElsewhere` has the same faults and assertions, with the `certs issue` of "Replacing a depot" as the step. |
