package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Revert;
import tideline.sync.host.Lane;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.Message;

/** A depot has parked one of a fork's sets for want of its causes, and those arrive together with the other, shorter set. */
class OvertakenParcelsTest extends Script {
    @RepeatedTest(SEEDS)
    void theRestOfAParkedSetDoesNotOverwriteTheSetThatHasTakenItsFirstTags() {
        List<Machine> depots = addDepots(2);
        Machine ahead = depots.getFirst();
        Machine behind = depots.getLast();
        Machine writer = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable meet = fleet.network().separate(ahead, behind);
        save(ahead, 1);
        fleet.runFor(ofSeconds(15));
        var revert = new Revert(fleet, writer, 0);
        revert.writeSharedField("first");
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(ahead));
        fleet.network().isolate(writer);
        revert.revert();
        revert.write("second", 2);
        revert.writeSharedField("second");
        fleet.runUntil(revert::areAllAnswered);
        List<Parcel> second = new ArrayList<>();
        writer.process().outbox().forEach(entry -> second.add(entry.parcel()));
        // The first is the cause, which the train carries.
        behind.process().outbox().keep(second.subList(1, second.size()));
        fleet.runFor(ofSeconds(2));

        // Or it might be handed the parked set, and admit that first.
        ahead.slowDown(Lane.COMMIT, 3_000, 3_001);
        meet.run();
        fleet.runUntil(() -> behind.shown().containsAll(writer.held()));

        assertEquals(
                1,
                behind.process()
                        .store()
                        .shown()
                        .get(revert.sharedKey())
                        .conflicts()
                        .size());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriterCopiesItsSetThoughItAdmitsTheRestOfTheOtherWhileItAsksForThat() {
        List<Machine> depots = addDepots(2);
        Machine peer = depots.getFirst();
        Machine writer = depots.getLast();
        fleet.converge();
        var revert = new Revert(fleet, writer, 0);
        revert.write("first", 1);
        fleet.runUntil(revert::areAllAnswered);
        revert.writeSharedField("first");
        fleet.runUntil(revert::areAllAnswered);
        List<Parcel> first = new ArrayList<>();
        writer.process().outbox().forEach(entry -> first.add(entry.parcel()));
        keepWriting(peer);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        Runnable exit = fleet.network().isolate(writer);
        revert.revert();
        revert.writeSharedField("second");
        fleet.runUntil(revert::areAllAnswered);
        peer.slowDown(Lane.BULK, 2_000, 2_001);
        exit.run();
        runUntilReceived(peer, 1, ForkMessage.Contested.class::isInstance);

        // As a train that carries it would.
        writer.process().outbox().keep(List.of(first.getLast()));
        fleet.runFor(ofSeconds(5));

        finish();
    }

    @RepeatedTest(SEEDS)
    void aParkedSetIsCopiedThoughASnapshotTakesAllItsTagsAfterItsWriterHasGone() {
        List<Machine> depots = addDepots(3);
        Machine ahead = depots.getFirst();
        Machine behind = depots.getLast();
        Machine writer = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(behind);
        save(ahead, 1);
        runUntilCaughtUp(writer);
        runUntilOutboxIsEmpty(writer);
        var revert = new Revert(fleet, writer, 0);
        revert.write("first", 6);
        keepWriting(ahead);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.network().isolate(writer);
        revert.revert();
        revert.write("second", 2);
        fleet.runUntil(revert::areAllAnswered);
        List<Parcel> second = new ArrayList<>();
        writer.process().outbox().forEach(entry -> second.add(entry.parcel()));
        fleet.scrap(writer);
        depots.subList(0, 2).forEach(other -> fleet.network().setRoute(other, behind, NetworkRoute.slow(1)));
        back.run();
        runUntilReceived(behind, 1, Message.Chunk.class::isInstance);

        behind.process().outbox().keep(second);
        runUntilCaughtUp(behind);

        finish();
    }
}
