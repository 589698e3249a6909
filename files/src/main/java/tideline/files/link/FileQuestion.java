package tideline.files.link;

import java.util.List;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.files.content.FileId;

/** What one replica asks another about files. Each question gets one {@link FileReply}. */
public sealed interface FileQuestion {
    /** Do you have it? */
    record Locate(FileId id) implements FileQuestion {}

    /** Send a chunk, less the bytes that came before a cut. */
    record Read(FileId id, int chunk, int fromByte) implements FileQuestion {}

    /**
     * To a depot: keep this file, and fetch it from the source if you lack it.
     *
     * @param isNeeded false if the asker knows of no reference to it, and will keep its own copy. Otherwise the depot
     *     takes even a file that it has reclaimed, and asks every member again before it reclaims it.
     */
    record Keep(FileId id, FileAddress source, boolean isNeeded) implements FileQuestion {}

    /** If you show all of these writes, say which writes you hold. */
    record Poll(ClockMap writes) implements FileQuestion {}

    /** Between depots: say how many files you keep of each of these groups, and their digest. A stopping depot refuses. */
    record Summarise(List<Integer> groups) implements FileQuestion {}

    /** Between depots: send the fingerprints of the files that you keep of this group. */
    record ListGroup(int group) implements FileQuestion {}

    /** To a depot: name the trains that you can reach. */
    record ListTrains() implements FileQuestion {}

    /** Answer this question, and sign the reply together with it. The nonce keeps an old reply from being used again. */
    record Signed(FileQuestion question, long nonce) implements FileQuestion {}

    default boolean isBetweenDepots() {
        return this instanceof Signed signed
                ? signed.question().isBetweenDepots()
                : this instanceof Summarise || this instanceof ListGroup;
    }

    default int mostReplyBytes() {
        return switch (this) {
            case Locate _, Keep _ -> 0;
            case Read read -> read.id().lengthOf(read.chunk()) - read.fromByte();
            case Summarise(var groups) -> groups.size() * 2 * Long.BYTES;
            case Poll _, ListGroup _, ListTrains _ -> 4 << 20;
            case Signed signed -> signed.question().mostReplyBytes() + (64 << 10);
        };
    }

    default void writeTo(FieldWriter out) {
        switch (this) {
            case Locate(var id) -> out.number(4, 1).value(5, id::writeTo);
            case Read(var id, int chunk, int from) ->
                out.number(4, 2).value(5, id::writeTo).number(6, chunk).number(7, from);
            case Keep(var id, var source, boolean isNeeded) ->
                out.number(4, 3).value(5, id::writeTo).value(8, source::writeTo).flag(9, isNeeded);
            case Poll(var writes) -> out.number(4, 4).value(10, writes::writeTo);
            case Summarise(var groups) -> out.number(4, 5).values(11, groups, (group, to) -> to.varLong(group));
            case ListGroup(int group) -> out.number(4, 6).number(14, group);
            case ListTrains() -> out.number(4, 7);
            case Signed(var question, long nonce) -> {
                question.writeTo(out);
                out.flag(12, true).number(13, nonce);
            }
        }
    }

    static FileQuestion readFrom(FieldReader in) {
        FileQuestion question = readPlain(in);
        return in.flag(12) ? new Signed(question, in.number(13)) : question;
    }

    private static FileQuestion readPlain(FieldReader in) {
        return switch ((int) in.numberUpTo(4, Byte.MAX_VALUE)) {
            case 1 -> new Locate(in.value(5, FileId::readFrom));
            case 2 -> {
                FileId id = in.value(5, FileId::readFrom);
                int chunk = (int) in.numberUpTo(6, id.lastChunk());
                yield new Read(id, chunk, (int) in.numberUpTo(7, id.lengthOf(chunk)));
            }
            case 3 -> new Keep(in.value(5, FileId::readFrom), in.value(8, FileAddress::readFrom), in.flag(9));
            case 4 -> new Poll(in.value(10, ClockMap::readFrom));
            case 5 -> new Summarise(in.values(11, FileId.GROUPS, from -> (int) from.upTo(FileId.GROUPS - 1)));
            case 6 -> new ListGroup((int) in.numberUpTo(14, FileId.GROUPS - 1));
            case 7 -> new ListTrains();
            default -> throw new MalformedException("an unknown question about a file");
        };
    }
}
