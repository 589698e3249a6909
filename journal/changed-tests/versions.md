# Tests changed with link version 7

## Link versions 2 to 5 were dropped

This build links only with version 6 (release 0.3.0) and version 7. A peer of an earlier version is refused at its greeting, which
`OldLinksTest.aTrainOfAnEarlierReleaseIsToldToUpgrade` shows with the recorded greetings of 0.1.0 and 0.2.0. That test replaces
each test below whose subject was a link that can no longer come up.

| old test | what it demanded | what became of it |
|---|---|---|
| `OldLinksTest` for 0.1.0 and 0.2.0 | Either end of their recorded links can be played. | The same tests play 0.3.0. The greeting is left out of the byte-for-byte comparison, here and in `NewerFormatsTest`, because it names the sender's versions. `ProtocolVersionsTest` pins those bytes. |
| `CompactionTest.nothingComesCompactedWhileADepotOfTheFirstReleaseIsKnown` | No compacted transfer beside a depot of version 2. | Removed. |
| `ReclaimingTest.anOldReplicaBelowTheReclaimedMapIsToldWhyAndItsWritesStillArrive`, `MixedVersionsTest.anOldReplicaIsNeverOfferedAWholeSnapshot` | Version 2 is never sent a whole snapshot, which it would misread. | Removed. Version 6 reads them. |
| `FlappingLinkTest.anOldPeerIsSentEverythingWhole` | No payload is resumed for version 2. | Removed. |
| `ScrubTest.aPeerThatSpeaksTheOldProtocolIsNotAsked` | No comparison with version 2. | Removed. |
| `FetcherTest.withADepotOfTheOldestReleaseNobodyFollows`, and the planted bug `neighbour-old-depot` | No train follows a neighbour at a depot of version 2. | Removed. |
| `FleetViewTest.theFirstReleaseIsNamedAndItsDepotsAreBlindSpots` | Version 2 is listed as 0.1.0. | Removed. |
| `RelayedWordTest.nobodyWaitsForAnAnswerThatAnOlderDepotCannotGive`, `orThatAnOlderEngineCannotPassOn` | Nobody waits for an answer from version 5. | Removed. |
| `WaysOutTest.aWaitForAFellowBehindADepotOfTheOldestVersionEndsByOneCommand`, and the script `depot-waits-for-a-fellow-behind-the-oldest-version` | A wait that a depot of version 2 causes can be ended. | Removed, since every depot now passes reports on. |
| `GoingBackTest`, and the script `going-back-and-forth-forgets-a-backlog` | A backlog outlasts a stay with an earlier release. | Removed. An upgraded folder cannot go back. |
| `RollbackAcrossARevocationTest` | A deleted order stays deleted, at a depot of version 4 that cannot compare writes. | It runs on the present version, with the same faults and the same final assertion. It no longer asserts that a dispute was opened, which only the old depot caused. |
| `SendingFromSalvageTest`, `DisputedTagsTest`, `AwaitedDepotsTest`, `AwaitedUploadsTest`, `RestoringTest`, `MixedVersionsTest` | Various, beside a peer of version 2, 3 or 4. | The same assertions, beside a peer of version 6. |
| `Forger`, `rogue.py`, `thief.py`, `StandInTrains` | They spoke version 3 or 4. | They speak version 6, and so answer a comparison of writes with "cannot tell". |

Running `MixedVersionsTest` on version 6 found a bug. A train that was refused under `--min-peer-version` never learnt that its writes were
safe, because the refusal cut off the comparison that versions 5 and later make first. The depot now waits three seconds before it refuses.

## Roles, signatures and the limits on snapshots

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `MapGrowthTest`, `ForgeryTest.madeUpClocksStopFarShortOfWhatALinkCarriesAndKeepNoHonestWriterOut` | A caller adds under 20,000 heads, and keeps no honest writer out. | The daily allowance is deleted. Without TLS, or below feature level 1, nothing limits heads now. | `StolenKeyTest.aThiefAddsAtMost64HeadsToTheMapAndKeepsNoHonestWriterOut`, under TLS. |
| `AbsentFellowTest.whatARevokedTrainHadSentOfASnapshotIsThrownAway` | A revocation discards a train's half-sent snapshot, which might lead to a map that nobody has. | No such snapshot is begun. | `Forgery.SNAPSHOT` in `StolenTrainTest` and the random runs. |
| `NeighboursTest.aParentTakesAnUnnamedCallersSnapshotOnlyOnceItIsWithItsDepot`, `aParentTakesNoUnnamedCallersSnapshotThatNamesItsUnsentWrite` | A child's snapshot is installed only when it can erase nothing that only the parent has. | A parent that lists a depot takes no child's snapshot, once the fleet is upgraded. Unsent writes go as parcels. | `aParentThatListsADepotTakesNoSnapshotFromItsChild`, and `aChildOfThePreviousReleaseStillHandsOverItsOnlyCopiesBySnapshot`. |
| `FailedSourceTest.aDamagedTrainDoesNotKeepOutOneThatIsFurtherAway` | A depot refills from the sound train within 55 s, while its peer depot is out of reach. | A train's snapshot now waits until every depot is in reach. | The same test and limit, with the peer depot retired; and `aTrainsSnapshotIsNotTakenWhileADepotIsOutOfReach`. |
| `SecurityTest.aCertificateIsGoodForItsOwnNameOnly` | A refusal that mentions the certificate. | Roles. | The exact refusal, for a name and for a role. |
| The random runs | | Two in three fleets now have certificates, and there are two more faults, so each seed tells another story. | |
| The scripts `forged-snapshot-erases-*` (three), `forged-tags-meet-a-destroyed-log-and-store`, `crashed-coach-loses-writes-to-a-forged-snapshot`, `one-clock-has-two-names` and `false-depot-overfills-the-map` | No write is lost, and the depots agree, after a forgery. They were expected to fail. | Run on this build, two passed, and the rest stopped because the forgery was refused. | `StolenTrainTest`, which fails if any forgery is taken at all, and whose control shows that they succeed without certificates; `StolenKeyTest`. |
| The script `forged-tags-meet-confirmed-writes` | The same. | Its forgery is refused at feature level 1. | It runs below that level, where the bug is still open. `thief-alters-signed-writes-at-a-cut-off-depot` shows what is left above it. |
| `upgrade.rig` | Replicas also go back to the previous release. | An upgraded folder cannot go back. | The same scenario without those steps, and `upgrade-trains-first.rig`. |
| `DefinedTwiceTest.anHonestClockKeepsItsNameWhereItWasKnownFirst` | The writer still shows its two writes under the very same tags. | The thief has used one of those tags, so the writer now reissues them as a fork. | Both depots, and no longer only the writer, must show both writes under the writer's name. |
| The random runs with `--revocations`, seeds 34, 54 and 73 | A revert is seen through, with no other fault at that train. | The run was wrong. Its own loop of crashes turned off the train that was being reverted, and nothing turned it on again. | That train is never the one that is reverted. The crashes, the seeds and the limits are the same, and other trains are still reverted. |
