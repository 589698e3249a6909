package tideline.simulator.scripted.counters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.update.Operators;
import tideline.record.update.SetElement;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** Cases about one record, with the counter {@code n} and the set {@code s}. */
abstract class CounterScript extends Script {
    static final String ID = "stock";

    static Field inc(long amount) {
        return Operators.increment("n", amount);
    }

    static Field add(int element) {
        return Operators.add("s", SetElement.of("" + element));
    }

    static Field pull(int element) {
        return Operators.pull("s", SetElement.of("" + element));
    }

    void update(Machine machine, Field... fields) {
        save(machine, Op.PATCH, Merge.KEEP, ID, fields);
    }

    /** Until all that is there now has left every log. */
    void outlastTheLogs(Machine writer) {
        keepWriting(writer);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.runFor(Duration.ofSeconds(1));
    }

    /** @param values the one that is shown, and then its conflicts */
    void requireEverywhere(String field, String... values) {
        for (Machine machine : fleet.machines()) {
            List<String> found = Stream.ofNullable(read(machine, ID))
                    .flatMap(record -> Stream.concat(
                            record.body().stream(), record.conflicts().stream().map(Merged.Conflict::field)))
                    .filter(each -> each.name().equals(field))
                    .map(each -> new String(each.json(), UTF_8))
                    .toList();
            assertEquals(List.of(values), found, machine::toString);
        }
    }
}
