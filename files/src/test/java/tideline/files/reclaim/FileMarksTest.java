package tideline.files.reclaim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.files.content.FileId;
import tideline.files.reclaim.FileMarks.Mark;

class FileMarksTest {
    private final FileMarks marks = new FileMarks(8);

    @Test
    void aFileKeepsTheTimeAtWhichItWasFirstFound() {
        marks.addAll(LongStream.of(5, -3, 5), 100);
        marks.addAll(LongStream.of(5, 4, Long.MIN_VALUE), 200);
        marks.changeAll(Mark.UNREFERENCED, 100, Mark.CONDEMNED);
        assertEquals(
                List.of(Mark.CONDEMNED, Mark.CONDEMNED, Mark.UNREFERENCED, Mark.UNREFERENCED, Mark.NONE),
                marksOf(marks, 5, -3, 4, Long.MIN_VALUE, 6));
        assertEquals(List.of(FileId.GROUPS - 1, 0), marks.groupsWith(Mark.CONDEMNED));
    }

    @Test
    void filesBeyondItsRoomWaitAndTheOldestReclaimedOnesGiveWay() {
        marks.addAll(LongStream.of(1, 2), 100);
        marks.addAll(LongStream.rangeClosed(3, 9), 200);
        assertEquals(List.of(Mark.UNREFERENCED, Mark.NONE), marksOf(marks, 6, 7));

        marks.changeAll(Mark.UNREFERENCED, 200, Mark.RECLAIMED);
        marks.addAll(LongStream.rangeClosed(7, 10), 300);
        assertEquals(List.of(Mark.NONE, Mark.RECLAIMED, Mark.UNREFERENCED), marksOf(marks, 2, 3, 10));
    }

    @Test
    void noFileIsStillCondemnedAfterARestart() {
        marks.addAll(LongStream.of(1, 2, 3), 100);
        marks.change(1, Mark.UNREFERENCED, Mark.CONDEMNED);
        marks.change(2, Mark.UNREFERENCED, Mark.NONE);
        marks.change(3, Mark.UNREFERENCED, Mark.RECLAIMED);
        var saved = new ByteWriter();
        marks.writeTo(saved);
        assertEquals(
                List.of(Mark.UNREFERENCED, Mark.NONE, Mark.RECLAIMED),
                marksOf(FileMarks.readFrom(new ByteReader(saved.toBytes()), 8), 1, 2, 3));
    }

    private static List<Mark> marksOf(FileMarks marks, long... hashes) {
        return LongStream.of(hashes).mapToObj(marks::get).toList();
    }
}
