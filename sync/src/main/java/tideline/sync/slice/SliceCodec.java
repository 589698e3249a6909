package tideline.sync.slice;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.block.Dictionary;
import tideline.record.run.Run;
import tideline.record.run.RunHead;

/**
 * One end of a stream of slices. Each is the payload of one {@link tideline.sync.wire.Message.Writes}, whose first part has the
 * dictionary, if the receiver lacks it, and then the head. The other parts are the sections.
 *
 * <p>It has state, because each head is written against the end of the slice before.
 */
public final class SliceCodec {
    private ClockMap end = ClockMap.EMPTY;
    private Dictionary last = Dictionary.EMPTY;

    /** @param held the hashes of the dictionaries that the receiver had when the stream began */
    public List<byte[]> encode(Run slice, List<String> held) {
        Dictionary dictionary = slice.dictionary();
        boolean isHeld = dictionary.hash().equals(last.hash()) || held.contains(dictionary.hash());
        List<byte[]> parts = new ArrayList<>();
        parts.add(new ByteWriter()
                .sized(isHeld ? new byte[0] : dictionary.bytes())
                .raw(slice.head().toBytes(end))
                .toBytes());
        IntStream.range(0, slice.head().sections().size())
                .mapToObj(slice::sectionBytes)
                .forEach(parts::add);
        pass(slice);
        return parts;
    }

    /** @throws MalformedException if the head is unsound. Each section is checked when it is read. */
    public Run decode(List<byte[]> parts, List<Dictionary> held) {
        var in = new ByteReader(parts.getFirst());
        byte[] brought = in.sized();
        RunHead head = RunHead.parse(in.raw(in.remaining()), end);
        MalformedException.unless(head.sections().size() == parts.size() - 1, "a slice lacks sections");
        Dictionary dictionary = brought.length > 0
                ? new Dictionary(brought)
                : Stream.concat(Stream.of(last), held.stream())
                        .filter(each -> each.hash().equals(head.dictionaryHash()))
                        .findFirst()
                        .orElse(Dictionary.EMPTY);
        var slice = new Run(head, dictionary, section -> parts.get(section + 1));
        pass(slice);
        return slice;
    }

    private void pass(Run slice) {
        end = slice.stretch().end();
        last = slice.dictionary();
    }
}
