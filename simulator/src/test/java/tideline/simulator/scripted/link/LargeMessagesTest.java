package tideline.simulator.scripted.link;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** However its blocks pack, a stream's message must fit a frame. */
class LargeMessagesTest extends Script {
    private int largestBytes;

    @RepeatedTest(1)
    void writesThatPackWellOnlyApartAreNotJoinedIntoALargerMessage() {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.limitLogs(LogLimits.of(1 << 30, 1 << 30));
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        List<String> words = Stream.generate(this::anyWord).limit(250).toList();
        for (int n = 0; n < 12; n++) {
            String phrase = fleet.random()
                    .ints(300, 0, words.size())
                    .mapToObj(words::get)
                    .collect(Collectors.joining(" "));
            save(train, Op.PUT, Merge.LATEST, "L" + n, Field.of("text", '"' + (phrase + " ").repeat(600) + '"'));
        }
        long loggedBytes = train.status().log().bytes();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == depot && message instanceof Message.Writes writes) {
                largestBytes = Math.max(
                        largestBytes,
                        writes.blocks().stream().mapToInt(block -> block.length).sum());
            }
        });

        finish();

        assertTrue(
                largestBytes <= loggedBytes,
                "a log of %d bytes became a message of %d".formatted(loggedBytes, largestBytes));
    }

    private String anyWord() {
        return fleet.random()
                .ints(4, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
