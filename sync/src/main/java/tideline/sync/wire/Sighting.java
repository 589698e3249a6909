package tideline.sync.wire;

import static tideline.sync.wire.WireFields.readEnum;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/**
 * What one depot last knew of one replica.
 *
 * @param heardMillis when that was so. In a message the present is 0, so that no two clocks need agree.
 */
public record Sighting(String name, Presence presence, long heardMillis, Build build, Progress progress) {
    /** A century. It keeps sums of times from overflowing. */
    static final long MAX_AGE_MILLIS = 100L * 365 * 86_400_000;

    private static final Pattern RELEASE = Pattern.compile("[0-9A-Za-z.+-]{1,32}");

    public enum Presence {
        LINKED,
        GONE,
        /** An operator said that it will not come back. */
        RETIRED
    }

    /**
     * What is reported as soon as it changes.
     *
     * @param instance as in a depot's {@link Message.Hello}, which also names its report, or 0 once that is revoked. For a
     *     train it is 0, unless that {@linkplain Sighting#isUploading is uploading}.
     */
    public record Build(
            Role role,
            long instance,
            int linkVersion,
            @Nullable String release) {
        /** In place of the link version of a depot that is known only by its name. */
        public static final int NEVER_LINKED = 0;
    }

    /** @param follows the neighbour that a train gets its writes from */
    public record Progress(
            ReplicaState state,
            long missingWrites,
            long unsentWrites,
            @Nullable String follows) {}

    public boolean isLinked() {
        return presence == Presence.LINKED;
    }

    /**
     * Whether this is a train that has yet to deliver what it held as its link came up, or that has neighbours and is late.
     * Its instance then counts <em>rounds</em>, each of which ends once all that it held at the round's start has come.
     */
    public boolean isUploading() {
        return build.role == Role.TRAIN && build.instance != 0;
    }

    public Sighting as(Presence other, long atMillis) {
        return new Sighting(name, other, atMillis, build, progress);
    }

    /** The same, by a clock that is this far ahead. */
    public Sighting shifted(long millis) {
        return as(presence, heardMillis + millis);
    }

    void writeTo(ByteWriter out) {
        out.string(name).oneByte(presence.ordinal()).varLong(Math.clamp(-heardMillis, 0, MAX_AGE_MILLIS));
        out.oneByte(build.role.ordinal()).signedLong(build.instance).varLong(build.linkVersion);
        writeOptional(build.release, out);
        out.oneByte(progress.state.ordinal())
                .varLong(Math.max(0, progress.missingWrites))
                .varLong(Math.max(0, progress.unsentWrites));
        writeOptional(progress.follows, out);
    }

    static Sighting readFrom(ByteReader in) {
        return new Sighting(
                Clock.readWriter(in),
                readEnum(in, Presence.values()),
                -in.upTo(MAX_AGE_MILLIS),
                new Build(
                        readEnum(in, Role.values()),
                        in.signedLong(),
                        (int) in.upTo(Short.MAX_VALUE),
                        in.bool() ? readRelease(in) : null),
                new Progress(
                        readEnum(in, ReplicaState.values()),
                        in.upTo(Long.MAX_VALUE),
                        in.upTo(Long.MAX_VALUE),
                        in.bool() ? Clock.readWriter(in) : null));
    }

    static String readRelease(ByteReader in) {
        String release = in.string();
        MalformedException.unless(RELEASE.matcher(release).matches(), "illegal version of a release");
        return release;
    }

    private static void writeOptional(@Nullable String text, ByteWriter out) {
        out.bool(text != null);
        if (text != null) {
            out.string(text);
        }
    }
}
