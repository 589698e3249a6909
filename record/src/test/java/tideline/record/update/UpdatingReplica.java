package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.UpdateExpander;
import tideline.record.origin.WritePreparer;

/** One record, at a replica that prepares its writes as a real one does. */
final class UpdatingReplica {
    static final Key KEY = new Key("stock", "bolts");

    /** What some replicas share: the clocks, and a wall time that moves on with each commit. */
    static final class World {
        final Lineage lineage = new Lineage();
        final UpdatedFields filter = new UpdatedFields();
        long nowMillis = 1_000;

        long openClock(String writer) {
            lineage.add(new Clock(lineage.size() + 1, writer, List.of()));
            return lineage.size();
        }
    }

    private final World world;
    private final String name;
    private Tag next;
    boolean isReadInPasses;
    RecordState state = RecordState.EMPTY;

    UpdatingReplica(World world, String name) {
        this.world = world;
        this.name = name;
        restart();
    }

    void restart() {
        next = new Tag(world.openClock(name), 1);
    }

    /** A snapshot of its disk and its memory. */
    UpdatingReplica snapshot() {
        var twin = new UpdatingReplica(world, name);
        twin.next = next;
        twin.state = state;
        return twin;
    }

    List<Write> patch(Field... fields) {
        return write(Op.PATCH, Merge.KEEP, fields);
    }

    List<Write> write(Op op, Merge merge, Field... fields) {
        return commit(List.of(new Edit(op, merge, KEY, List.of(fields), List.of())));
    }

    List<Write> commit(List<Edit> asked) {
        List<Edit> edits = new UpdateExpander(world.filter, _ -> isReadInPasses ? LargeRecord.of(state) : state)
                .expand(asked, next, ++world.nowMillis);
        List<Write> writes = new WritePreparer(_ -> isReadInPasses ? LargeRecord.of(state) : state)
                .prepare(edits, next, state.highestStamp(), world.nowMillis);
        next = new Tag(next.clock(), next.tick() + writes.size());
        Blocks.encode(writes, world.lineage)
                .forEach(block -> Block.parse(block.bytes()).writes().forEach(this::apply));
        return writes;
    }

    void apply(Write write) {
        state = state.merge(RecordState.of(write));
    }

    /** As the repair of a fork does, and the import of salvaged lines. */
    void applyCopyOf(Write write) {
        apply(write.withTag(new Tag(world.openClock("copier"), 1)).withReplaces(List.of()));
    }

    void meet(UpdatingReplica other) {
        state = state.merge(other.state);
        other.state = state;
    }

    /** Those of all its conflicts. */
    List<String> conflicts() {
        return state.visible(KEY).conflicts().stream()
                .map(conflict -> new String(conflict.field().json(), UTF_8))
                .toList();
    }

    /** The field's JSON, or null. */
    String get(String field) {
        return state.visible(KEY) instanceof Merged record
                ? record.body().stream()
                        .filter(each -> each.name().equals(field))
                        .map(each -> new String(each.json(), UTF_8))
                        .findFirst()
                        .orElse(null)
                : null;
    }
}
