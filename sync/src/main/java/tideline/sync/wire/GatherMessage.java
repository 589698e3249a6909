package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/** How a replica that is about to give writes up first collects those that are in reach beyond its own links. */
public sealed interface GatherMessage extends Message.Tagged {
    /**
     * Asks the receiver to fetch what its other peers hold, and to ask the same of them.
     *
     * @param id the same throughout the fleet
     * @param isFromDepot whether a depot began it, and only depots have passed it on
     */
    record Gather(long id, boolean isFromDepot) implements GatherMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, id).flag(2, isFromDepot);
        }
    }

    /** A member that has delivered all that it held. */
    record Heard(String name, boolean isRestoring) {
        private void writeTo(ByteWriter out) {
            out.string(name).bool(isRestoring);
        }

        private static Heard readFrom(ByteReader in) {
            return new Heard(Clock.readWriter(in), in.bool());
        }
    }

    /**
     * @param writes what the asker is to fetch from the sender
     * @param leavesSalvage whether the sender, or a replica that it asked, has set-aside writes that wait for others
     * @param heard the members whose writes are all among those, the sender included. Release 0.4.0 names none.
     */
    record Gathered(long id, ClockMap writes, boolean leavesSalvage, List<Heard> heard) implements GatherMessage {
        /** For an asker that gets the sender's writes by another way. */
        public static Gathered nothing(long id) {
            return new Gathered(id, ClockMap.EMPTY, false, List.of());
        }

        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, id)
                    .value(2, to -> writes.writeChanges(base, to))
                    .flag(3, leavesSalvage)
                    .values(4, heard, Heard::writeTo);
        }
    }

    static GatherMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new Gather(in.number(1), in.flag(2));
            case 2 ->
                new Gathered(
                        in.number(1),
                        in.value(2, from -> WireFields.readMap(base, from)),
                        in.flag(3),
                        in.values(4, StateMessage.MOST_NAMES, Heard::readFrom));
            default -> throw new MalformedException("an unknown message about gathering");
        };
    }
}
