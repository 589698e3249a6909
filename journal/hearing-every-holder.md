# Hearing from every possible holder before a loss is accepted

## The problem

`accept-loss` and `import` copy writes to new tags, or free them from what they followed. Release 0.4.0 did that once the members *in reach* had delivered. Five known issues came from this:

- A member that was away returned with the originals, and its deletes did not name the copies ([N3](bugs/N3-accept-loss-copies-writes-that-a-train-holds.md), [W33](bugs/W33-imported-salvage-is-applied-a-second-time.md)).
- A depot that had just restarted answered before its trains had linked again ([N628](bugs/N628-accept-loss-does-not-wait-for-a-restarted-depots-trains.md)).
- Any replica took salvaged lines, though only the importer knew of an import.
- A replica said `current` between `accept-loss` and the import.
- A store with no list of its tables printed deleted records as live ([W55](bugs/W55-salvage-of-a-store-ignores-reclaiming.md)).

Two rounds of work had made the copies cancel their originals afterwards, and each left a case. In a fleet of 2,340 trains some holder is nearly always away.

## The options

| option | why it lost |
|---|---|
| Give salvaged values back as conflicts. | A lone value in a deleted record is its body, so the record comes back all the same. |
| Never reissue. | One hole strands all the later writes of a tunnel. |
| Let copies name their originals in the merge rules. | It needs new blocks and a feature level, for a command that is rarely run. |
| Hold a depot's answer for 20 s after it starts. | It closes only N628, and guesses a time. |
| Copy nothing until every possible holder has been heard or retired. | We chose this. It costs time, and never a right answer. |

None of the others was built, so there are no figures for them.

## How it works, and why

**Who must be heard** (`PossibleHolders`) is whom a roll call would ask. For a train that is the depots and its neighbours, so the commonest loss, in a tunnel, does not wait for 2,340 trains. That is wrong if the depot has lost the same writes, so the rule is applied again to each member that answers as `restoring`. A replica that has lost its roster waits for its listed addresses.

**Rounds.** The command asks again after 1 s, doubling to 30 s, and keeps the names. A fleet with no command running pays nothing. We did not reuse the roll call's answers, which are pushed and would need no rounds, because a call belongs to a disk, and opening one makes a replica `restoring`. The answers that an open call already has do count for ending that call.

**The decision is always taken at the end of a round,** even when a retirement has just removed the last name. Two waiting commands would otherwise both see that retirement, and both copy the same writes. Rounds are where they take turns.

**A repeated command keeps its names and its parked writes.** Starting afresh would punish an operator who looks at the progress. Taking in newer parked writes would be unsound, since a member that was heard yesterday has said nothing of them.

**`--without` ends waits, and permits no copy.** A write that was merely awaited can still arrive, and a copy cannot be taken back. A damaged replica's only ways out are the member's return and its retirement. We first built an exception for one with nothing to copy, and took it out: a damaged store nearly always leaves a log in `salvage/`, and any client's write is parked.

**Imports.** A log in `salvage/` is abandoned only after all were heard, so that mark is the permit. `salvage` leaves a second mark if it printed any line, and the replica is `restoring` until `import` or `--discard-salvage` removes it. The replica cannot work out by itself that an import is complete, because an operator may delete lines. `--force` before any print is an explicit discard, as it was. Logs that 0.4.0 gave up have no such mark, so an upgrade does not make their replicas wait.

## Rows that nothing vouches for

Without a list of tables, an old value and a live one look alike. Only values within the store's reclaimed map can have lost their tombstones, so only those go to the review file, along with the removals that the store merely implies. Leaving them out would lose writes, and importing them would revive deletes. The replica refuses reads until a person has chosen.

## Wrong first steps

An import refuses a line whose original is parked, and we first told the operator to run the command again with `--force`. `SalvageModelTest` then brought a replaced value back: the first command had reissued the later write without the earlier one that it replaced. So a command that finds printed lines also reissues the parked writes that its `salvage/` holds, in the same pass.

A depot did not pass a request on to any peer of its asker's name. Beside a copy of the asker's machine, the trains of that copy were never heard (`--damage` seed 687449318247, `LossBesideACloneTest`). It now goes by the process.

The command first answered as soon as one round had left a member unheard. Right after a start that is always so, because no link is up yet, and the runbook's next step then failed. It now waits its ten seconds as before.

## What is left

- A retired member that returns, or one that no reachable replica has recorded, still causes N3.
- Two replicas can each have the same write in their own `salvage/`, and each import it. Imports leave no marks in the lineage, as reissues do.
- A depot that was told to do without a member, or was replaced after its retirement, counts as sound. A train's command then does not ask that depot's trains.
- The names are kept in memory, so a restart begins again.
