package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.FleetView;
import tideline.sync.wire.Message;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.ReportChanges.Edition;

/** A thief that calls as a depot can pass on a report in a distant depot's name, with a number that no real one will reach. */
class ForgedReportTest extends StateScript {
    private long distantRun;

    @RepeatedTest(SEEDS)
    void itDoesNotOutlastTheRevocation() {
        List<Machine> chain = forgeInAChain();

        fleet.revokeWithNewDigest("scrapped");

        assertAllHearFromTheFarEnd(chain);
    }

    @RepeatedTest(SEEDS)
    void thoughThatDepotIsCutOffThenAndAnotherRestarts() {
        List<Machine> chain = forgeInAChain();
        Runnable exit = fleet.network().separate(chain.get(3), chain.get(4));
        fleet.runFor(ofSeconds(15));

        fleet.revokeWithNewDigest("scrapped");
        fleet.runFor(ofSeconds(15));
        chain.get(1).kill();
        chain.get(1).start();
        fleet.runFor(ofSeconds(15));
        exit.run();

        assertAllHearFromTheFarEnd(chain);
    }

    private List<Machine> forgeInAChain() {
        List<Machine> chain = List.of(
                fleet.addDepot("depot-1"),
                fleet.addDepot("depot-2", "depot-1"),
                fleet.addDepot("depot-3", "depot-2"),
                fleet.addDepot("depot-4", "depot-3"),
                fleet.addDepot("depot-5", "depot-4"));
        fleet.network().eavesdrop((from, _, message) -> {
            if (from == chain.getLast() && message instanceof Message.Hello hello) {
                distantRun = hello.instance();
            }
        });
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        var thief = new FalseDepot(chain.getFirst());
        thief.say(new Message.Report(
                new ReportChanges("depot-5", new Edition(distantRun, 1L << 60), 0, 0, List.of(), List.of())));
        fleet.runFor(ofSeconds(5));
        thief.hangUp();
        return chain;
    }

    private void assertAllHearFromTheFarEnd(List<Machine> chain) {
        for (String train : List.of("train-1", "train-2")) {
            fleet.addTrain(train, "depot-5");
            fleet.runFor(ofSeconds(20));
            assertEquals(
                    chain,
                    chain.stream()
                            .filter(depot -> depot.replica().fleetView().orElseThrow().replicas().stream()
                                    .filter(FleetView.Member::linked)
                                    .anyMatch(member -> member.name().equals(train)))
                            .toList());
        }
    }
}
