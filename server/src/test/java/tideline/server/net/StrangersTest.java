package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.net.InetAddress;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class StrangersTest {
    private static final InetAddress YARD = InetAddress.ofLiteral("192.0.2.1");

    private final Strangers<String> strangers = new Strangers<>(16);

    @Test
    void aFloodFromOneNetworkCostsOnlyItselfWhateverItSays() {
        strangers.add("train", YARD);
        flood(n -> "2001:db8::" + n, true);
    }

    @Test
    void aTrainInItsHandshakeOutlastsSilenceFromItsOwnAddressOrFromAnyNumberOfOthers() {
        strangers.add("train", YARD);
        strangers.heardFrom("train");
        flood(_ -> YARD.getHostAddress(), false);
        flood(n -> "198.51.100." + n, false);
    }

    @Test
    void trainsThatShareAnAddressMayTakeAllTheRoom() {
        for (int i = 0; i < 16; i++) {
            assertEquals(Optional.empty(), strangers.add("train-" + i, YARD));
        }
    }

    private void flood(IntFunction<String> address, boolean speaks) {
        for (int n = 1; n < 200; n++) {
            String caller = address.apply(n) + " " + n;
            assertNotEquals(Optional.of("train"), strangers.add(caller, InetAddress.ofLiteral(address.apply(n))));
            if (speaks) {
                strangers.heardFrom(caller);
            }
        }
    }
}
