package tideline.record.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/** A block's body: its shapes, then one binary row for each write, all in one zstd frame. */
final class RowCodec {
    private RowCodec() {}

    static void write(Batch batch, Spans spans, ByteWriter out) {
        ByteWriter rows = new ByteWriter(64 * batch.size());
        rows.list(batch.shapes(), RowCodec::writeShape);
        for (int row = 0; row < batch.size(); row++) {
            rows.varLong(spans.indexOf(batch.clock(row)));
            rows.signedLong(batch.stamp(row) - (row == 0 ? 0 : batch.stamp(row - 1)));
            rows.varLong(batch.shapeIndex(row));
            rows.varLong(batch.idLength(row)).raw(batch.text(), batch.idOffset(row), batch.idLength(row));
            for (int field = 0; field < batch.shape(row).names().size(); field++) {
                int length = batch.valueLength(row, field);
                rows.varLong(length).raw(batch.text(), batch.valueOffset(row, field), length);
            }
            rows.list(batch.replaced(row), RowCodec::writeReplaced);
        }
        out.varLong(rows.size()).sized(Zstd.compress(rows.toBytes(), 1));
    }

    static Batch read(ByteReader body, Spans spans, int rawBytes) {
        ByteReader in = new ByteReader(inflate((int) body.upTo(3L * rawBytes), body.sized()));
        List<Shape> shapes = in.list(RowCodec::readShape);
        int[] seen = new int[spans.size()];
        BatchBuilder batch = new BatchBuilder((int) spans.writeCount());
        long stamp = 0;
        for (int row = 0; row < spans.writeCount(); row++) {
            int span = (int) in.upTo(spans.size() - 1);
            Tag tag = new Tag(spans.clock(span), spans.firstTick(span) + seen[span]++);
            MalformedException.unless(tag.tick() <= spans.lastTick(span), "a write lies outside the spans");
            stamp += in.signedLong();
            Shape shape = shapes.get((int) in.upTo(shapes.size() - 1));
            Key key = new Key(shape.collection(), in.string());
            List<Field> fields = new ArrayList<>();
            for (String name : shape.names()) {
                byte[] json = in.sized();
                fields.add(new Field(name, json.length == 0 ? null : json));
            }
            batch.add(new Write(tag, stamp, shape.op(), shape.merge(), key, fields, in.list(RowCodec::readReplaced)));
        }
        in.expectEnd();
        return batch.build();
    }

    private static byte[] inflate(int length, byte[] frame) {
        try {
            return Zstd.decompress(frame, length);
        } catch (ZstdException e) {
            throw new MalformedException("bad zstd frame", e);
        }
    }

    private static void writeShape(Shape shape, ByteWriter out) {
        out.string(shape.collection())
                .oneByte(shape.op().ordinal())
                .oneByte(shape.merge().ordinal());
        out.list(shape.names(), (name, to) -> to.sized(Shape.utf8(name)));
    }

    private static Shape readShape(ByteReader in) {
        return new Shape(
                in.string(),
                Op.values()[(int) in.upTo(2)],
                Merge.values()[(int) in.upTo(1)],
                in.list(ByteReader::string));
    }

    private static void writeReplaced(Replaced replaced, ByteWriter out) {
        replaced.tag().writeTo(out);
        out.list(replaced.fields(), (name, to) -> to.sized(Shape.utf8(name))).bool(replaced.presence());
    }

    private static Replaced readReplaced(ByteReader in) {
        return new Replaced(Tag.readFrom(in), in.list(ByteReader::string), in.bool());
    }
}
