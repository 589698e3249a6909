package tideline.log.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.log.SealedSegment;
import tideline.record.block.Dictionary;
import tideline.record.run.Run;
import tideline.record.run.RunHead;
import tideline.record.run.SectionHead;

/**
 * The format of a file of runs. It has several only if a segment's writes are too large to sort at once. It is never fsynced,
 * since its checksums show a torn one, and the log can give it again.
 *
 * <pre>the index's length:4  index: CRC-32C:4 dictionary heads  sections</pre>
 */
final class RunFile {
    private final byte[] dictionary;
    private final List<RunHead> heads;
    private final long sectionsOffset;

    private RunFile(ByteReader index, long sectionsOffset) {
        dictionary = index.sized();
        heads = index.list(in -> RunHead.parse(in.sized(), ClockMap.EMPTY));
        this.sectionsOffset = sectionsOffset;
    }

    /** @param runs consecutive, and with one dictionary */
    static byte[] toBytes(List<Run> runs) {
        byte[] index = ChecksummedFile.toBytes(new ByteWriter()
                .sized(runs.getFirst().dictionary().bytes())
                .list(runs, (run, out) -> out.sized(run.head().toBytes(ClockMap.EMPTY))));
        ByteWriter out = new ByteWriter().fixedInt(index.length).raw(index);
        for (Run run : runs) {
            IntStream.range(0, run.head().sections().size()).forEach(section -> out.raw(run.sectionBytes(section)));
        }
        return out.toBytes();
    }

    /**
     * The runs read their sections when those are asked for, so the file must stay open.
     *
     * @param likely spares parsing the dictionary, if it is the file's
     * @throws MalformedException if the file is damaged, or is not of this stretch of log
     */
    static List<Run> read(Disk.File file, SealedSegment group, Dictionary likely) {
        RunFile index = indexOf(file);
        MalformedException.unless(
                index.heads.stream().mapToLong(RunHead::writeCount).sum() == group.writeCount()
                        && index.heads
                                .getFirst()
                                .stretch()
                                .start()
                                .equals(group.start().held()),
                "the runs are of another log");
        Dictionary dictionary =
                Arrays.equals(index.dictionary, likely.bytes()) ? likely : new Dictionary(index.dictionary);
        List<Run> runs = new ArrayList<>();
        long offset = index.sectionsOffset;
        for (RunHead head : index.heads) {
            runs.add(runAt(offset, file, head, dictionary));
            offset += head.sectionBytes();
        }
        return runs;
    }

    static Dictionary dictionaryOf(Disk.File file) {
        return new Dictionary(indexOf(file).dictionary);
    }

    private static RunFile indexOf(Disk.File file) {
        int length = new ByteReader(file.read(0, Integer.BYTES)).fixedInt();
        MalformedException.unless(length >= 0 && length <= file.size(), "the index of runs is cut short");
        return ChecksummedFile.parse(
                        file.read(Integer.BYTES, length), in -> new RunFile(in, (long) Integer.BYTES + length))
                .orElseThrow(() -> new MalformedException("the index of runs is damaged"));
    }

    private static Run runAt(long offset, Disk.File file, RunHead head, Dictionary dictionary) {
        List<SectionHead> sections = head.sections();
        long[] offsets = new long[sections.size()];
        Arrays.setAll(
                offsets,
                i -> i == 0 ? offset : offsets[i - 1] + sections.get(i - 1).sizeBytes());
        return new Run(
                head, dictionary, i -> file.read(offsets[i], sections.get(i).sizeBytes()));
    }
}
