package tideline.sync.trust;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Signatures.Signature;

class SignedMapsBoundTest {
    private static final int BOUND = 128;

    private final SignedMaps maps = new SignedMaps();

    @BeforeEach
    void fillWithADepotsMaps() {
        LongStream.rangeClosed(1, BOUND).forEach(clock -> maps.add(signed(true, clock)));
    }

    @Test
    void aDepotsMapsLeaveRoomForATrains() {
        maps.add(signed(false, 1_000));

        assertEquals(BOUND + 1, maps.byAnybody().size());
    }

    @Test
    void aThiefsMapsAreBoundedAndDisplaceNoDepots() {
        LongStream.range(1_000, 2_000).forEach(clock -> maps.add(signed(false, clock)));

        assertEquals(BOUND, maps.byDepots().size());
        assertEquals(2 * BOUND, maps.all().size());
    }

    @Test
    void aMapThatSumsUpOthersMakesRoomBeforeAnyProofIsDropped() {
        SignedMap sum = signed(true, LongStream.rangeClosed(1, BOUND).toArray());
        SignedMap next = signed(true, 1_000);
        maps.add(sum);
        maps.add(next);

        assertEquals(List.of(sum, next), maps.all());
        assertFalse(maps.add(sum), "neighbours would hand it back and forth");
    }

    private static SignedMap signed(boolean isByDepot, long... clocks) {
        ClockMap writes = ClockMap.of(
                LongStream.of(clocks).mapToObj(clock -> new Tag(clock, 1)).toList());
        return new SignedMap(writes, new Signature(new byte[0], new byte[0]), isByDepot);
    }
}
