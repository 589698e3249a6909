package tideline.sync.wire;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * What a replica knows of its fleet. Members pool this, so it only grows.
 *
 * @param name the fleet's, if an operator gave any member one
 * @param depots a hash of each depot's settings, past and present. At the bound, every replica keeps the lowest.
 */
public record Membership(Stage stage, @Nullable String name, List<Long> depots) {
    public static final int MOST_DEPOTS = 1_000;

    public enum Stage {
        /** On an empty disk, and yet to meet a fleet or found one. */
        NEW,
        FOUNDED,
        /** Founded, and with writes, which joining another fleet would mix with that one's. */
        COMMITTED
    }

    public Membership {
        depots = depots.stream().distinct().sorted().limit(MOST_DEPOTS).toList();
    }

    public boolean isCommitted() {
        return stage == Stage.COMMITTED;
    }

    public boolean isNamedApartFrom(Membership other) {
        return name != null && other.name != null && !name.equals(other.name);
    }

    public boolean overlaps(Membership other) {
        return (name != null && name.equals(other.name)) || !Collections.disjoint(new HashSet<>(depots), other.depots);
    }

    public Membership plus(Membership other) {
        return new Membership(
                        stage,
                        name == null ? other.name : name,
                        Stream.concat(depots.stream(), other.depots.stream()).toList())
                .atLeast(other.stage);
    }

    public Membership named(@Nullable String other) {
        return new Membership(stage, other, depots);
    }

    public Membership atLeast(Stage least) {
        return stage.compareTo(least) < 0 ? new Membership(least, name, depots) : this;
    }

    public void writeTo(ByteWriter out) {
        out.oneByte(stage.ordinal()).string(name == null ? "" : name).list(depots, (depot, _) -> out.fixedLong(depot));
    }

    public static Membership readFrom(ByteReader in) {
        Stage stage = WireFields.readEnum(in, Stage.values());
        String name = in.string();
        List<Long> depots = in.list(ByteReader::fixedLong);
        MalformedException.unless(name.length() <= 256 && depots.size() <= MOST_DEPOTS, "membership is too large");
        return new Membership(stage, name.isEmpty() ? null : name, depots);
    }
}
