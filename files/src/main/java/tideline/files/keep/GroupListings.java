package tideline.files.keep;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.FileTally;
import tideline.files.catalog.FileTally.Summary;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;

/** What one depot tells another of the files that it keeps. */
public final class GroupListings {
    private GroupListings() {}

    public static FileReply summarise(List<Integer> groups, FileTally tally) {
        if (!tally.isComplete()) {
            return Outcome.BUSY.reply();
        }
        var out = ByteBuffer.allocate(groups.size() * 2 * Long.BYTES);
        groups.stream()
                .map(tally::summaryOf)
                .forEach(group -> out.putLong(group.count()).putLong(group.digest()));
        return FileReply.of(out.array());
    }

    /** Gives nothing unless the reply has a summary of each group. */
    static Optional<List<Summary>> summariesIn(FileReply reply, int groups) {
        return numbersIn(reply)
                .filter(numbers -> numbers.length == 2 * groups)
                .map(numbers -> IntStream.range(0, groups)
                        .mapToObj(i -> new Summary(numbers[2 * i], numbers[2 * i + 1]))
                        .toList());
    }

    public static void list(int group, FileCatalog catalog, Consumer<FileReply> then) {
        catalog.list(
                group,
                listed -> then.accept(listed.map(GroupListings::fingerprintsOf).orElse(Outcome.REFUSED.reply())));
    }

    /** They are sorted. */
    static Optional<long[]> fingerprintsIn(FileReply reply) {
        return numbersIn(reply).map(numbers -> Arrays.stream(numbers).sorted().toArray());
    }

    static Stream<FileId> keptAmong(List<CopyName> copies) {
        return copies.stream().filter(copy -> copy.kind() == CopyKind.KEPT).map(CopyName::id);
    }

    private static FileReply fingerprintsOf(List<CopyName> copies) {
        var out = new ByteWriter();
        keptAmong(copies)
                .forEach(id -> out.raw(ByteBuffer.allocate(Long.BYTES)
                        .putLong(id.fingerprint())
                        .array()));
        return FileReply.of(out.toBytes());
    }

    private static Optional<long[]> numbersIn(FileReply reply) {
        long[] numbers = new long[reply.bytes().length / Long.BYTES];
        ByteBuffer.wrap(reply.bytes()).asLongBuffer().get(numbers);
        return Optional.of(numbers).filter(_ -> reply.outcome() == Outcome.HELD);
    }
}
