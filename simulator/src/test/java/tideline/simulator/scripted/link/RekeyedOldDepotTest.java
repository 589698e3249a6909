package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;

/** An upgraded depot lists no peer, so only its roster tells it of the old depot that dials it. */
class RekeyedOldDepotTest extends Script {
    @RepeatedTest(SEEDS)
    void anOldDepotThatHasLinkedWithANewKeyStillCountsWhenItsFormerKeyIsRevoked() {
        fleet.issueCertificates();
        fleet.speak(ProtocolVersions.OLDEST);
        Machine upgraded = fleet.addDepot("depot-1");
        Machine old = fleet.addDepot("depot-2", "depot-1");
        fleet.converge();
        upgraded.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.converge();
        String leaked = old.certificate();
        old.replaceKey();
        keepInTunnel(ofSeconds(25), old);
        fleet.converge();
        fleet.revokeWithNewDigest(leaked);

        fleet.network().isolate(old);
        fleet.runFor(ofSeconds(25));

        assertEquals(ReplicaState.OFFLINE, upgraded.state());
    }
}
