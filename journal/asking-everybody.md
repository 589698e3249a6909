# Asking everybody who could have been met

## The problem

An empty disk took its name for new if no depot in reach knew it. A wiped train also did not ask a neighbour that it had first met in a tunnel. Either could then deny a confirmed write ([W24](bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md)).

## The options for the name

| option | cost |
|---|---|
| Every empty disk holds a roll call. | Each open call makes every link send its answers again, with a map. Founding 2,340 trains would take 140,000 answers, each passed between 60 depots. We counted this, and did not build it. |
| The depot withholds its word until all depots are in reach. | It needs no message, but the train cannot say whom it waits for, and in a fleet under strain all 60 may never be in reach at once. |
| The depot checks the name, and names the depots that it has yet to hear. | One small message for each join, and another each time that the list shrinks. We chose this. |

Depots already pass their rosters to each other, so a depot that has had every other's roster can answer for all. A depot counts as heard if it is linked and its roster has come, however slow it is, or if it has been in reach through others for 3 s. The list only shrinks while the link lasts. The message carries the name's own listing, so it cannot overtake the news that matters.

A depot that died under 10 s ago may still count as heard. An earlier disk would have had to join that depot, write, and be replaced within that time.

`--new-name` skips the check. It is off by default and refused in a config file, because it would otherwise still be set when the disk is replaced.

## Neighbours

A train's entry says that it has neighbours, and any two such trains answer each other's roll calls. Release 0.4.0 drops that flag as it passes an entry on. A member could then be asked without knowing it, so a train with neighbours answers every train's call.

The cost is that a wiped train with neighbours waits for every other such train, even one that is switched off. Retiring the name before the replacement still avoids that.

## Figures

Founding a simulated mesh of 60 depots and 240 trains took 0.3 s of simulated time. The check sent 3,780 of its 127,770 messages, which is one for each end of each link between depots and one for each train. So 2,340 trains should add 2,100 more. We did not found the full fleet in the simulator.

## What is left

A member that only the lost disk knew stays unasked. A train that lists no depot takes a neighbour's word for its name.
