package tideline.sync.grant;

import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.range.RangeSet;

/** Own writes that a narrower grant caught unsent. They are kept beside the outbox, for an operator to print. Blocks. */
public final class ForbiddenWrites {
    private static final String PREFIX = "outside-grant-";

    private ForbiddenWrites() {}

    /** @throws MalformedException if a file is damaged */
    public static List<Write> allIn(Disk outboxFolder, Lineage lineage) {
        return filesIn(outboxFolder).stream()
                .flatMap(name -> ChecksummedFile.parse(outboxFolder.readIfAble(name), in -> read(in, lineage))
                        .orElseThrow(() -> new MalformedException("outbox/" + name + " is damaged"))
                        .stream())
                .toList();
    }

    static List<String> filesIn(Disk outboxFolder) {
        return outboxFolder.list().stream()
                .filter(name -> name.startsWith(PREFIX) && !name.endsWith(Disk.DRAFT))
                .toList();
    }

    static Stream<Write> among(List<Block> blocks, RangeSet grant) {
        return blocks.stream().flatMap(block -> block.writes().stream()).filter(write -> !grant.contains(write.key()));
    }

    /** @param blocks they may have permitted writes too, since a block cannot skip ticks */
    static void keep(Tag first, List<Block> blocks, RangeSet grant, Disk outboxFolder) {
        var out = new ByteWriter();
        grant.writeTo(out);
        out.list(blocks, (block, to) -> to.sized(block.bytes()));
        outboxFolder.replace("%s%016x-%d".formatted(PREFIX, first.clock(), first.tick()), ChecksummedFile.toBytes(out));
    }

    private static List<Write> read(ByteReader in, Lineage lineage) {
        RangeSet grant = RangeSet.readFrom(in);
        List<Block> blocks = in.list(from -> Block.parse(from.sized()));
        blocks.stream()
                .flatMap(block -> block.ranges().openings().stream())
                .filter(clock -> !lineage.knows(clock.id()))
                .forEach(clock -> lineage.add(new Clock(clock.id(), clock.writer(), List.of())));
        return among(blocks, grant).toList();
    }
}
