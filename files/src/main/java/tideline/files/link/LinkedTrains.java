package tideline.files.link;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;
import tideline.files.host.FileEnvironment;

/**
 * The trains that one depot can reach, which nobody else knows.
 *
 * @param membersHash of its roster. A depot whose roster differs may have served a newcomer that is unknown here.
 */
public record LinkedTrains(List<String> names, int membersHash) {
    public static LinkedTrains of(FileEnvironment env, FileRouter router) {
        return new LinkedTrains(router.linkedTrains(), env.replica().members().hashCode());
    }

    public boolean hasSameMembersAs(FileEnvironment env) {
        return membersHash == env.replica().members().hashCode();
    }

    public void writeTo(ByteWriter out) {
        new FieldWriter(out)
                .values(1, names, (name, to) -> to.string(name))
                .number(2, Integer.toUnsignedLong(membersHash));
    }

    public static LinkedTrains readFrom(ByteReader bytes) {
        var in = new FieldReader(bytes);
        return new LinkedTrains(in.values(1, Integer.MAX_VALUE, Clock::readWriter), (int) in.number(2));
    }
}
