package tideline.sync.fork;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.record.Field;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.projection.ValueDigest;
import tideline.record.update.PartName;

/** Whether a version in a record proves that its replica has had a write. The write has {@linkplain ValueDigest digests} for values. */
final class WriteTraces {
    private WriteTraces() {}

    /** Tag and stamp do not tell. While stamps are ahead of the wall clock, both branches of a fork count up the same ones. */
    static boolean isLeftOf(Write write, RecordVersion version) {
        Map<String, byte[]> set = valuesOf(write);
        return version.tag().equals(write.tag())
                && version.stamp() == write.stamp()
                && valuesOf(version).entrySet().stream()
                        .allMatch(value -> set.get(value.getKey()) instanceof byte[] json
                                && ValueDigest.mayBeSame(json, value.getValue()));
    }

    /** A write that resets a counter repeats the last total that it had seen of each clock. */
    static boolean cancelsTotalOf(Write write, RecordVersion version) {
        Map<String, byte[]> set = valuesOf(write);
        return valuesOf(version).entrySet().stream()
                .anyMatch(value -> PartName.parse(value.getKey()) instanceof PartName mark
                        && mark.kind() == PartName.Kind.CANCELLED
                        && set.get(new PartName(mark.field(), PartName.Kind.TOTAL, mark.source()).text())
                                instanceof byte[] total
                        && Arrays.equals(total, ValueDigest.of(value.getValue())));
    }

    private static Map<String, byte[]> valuesOf(Write write) {
        Map<String, byte[]> values = new HashMap<>();
        for (Field field : write.fields()) {
            if (field.json() instanceof byte[] json) {
                values.put(field.name(), json);
            }
        }
        return values;
    }

    /** Without the claim that the record exists, and an outline's stand-ins. */
    private static Map<String, byte[]> valuesOf(RecordVersion version) {
        List<EntrySlice> names = version.names().parts();
        List<EntrySlice> contents = version.values().parts();
        Map<String, byte[]> values = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
            if (!names.get(i).isNone()
                    && names.get(i).isLegalName()
                    && !contents.get(i).isNone()) {
                values.put(names.get(i).text(), contents.get(i).content());
            }
        }
        return values;
    }
}
