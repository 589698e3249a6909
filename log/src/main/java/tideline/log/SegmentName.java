package tideline.log;

import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Segments are numbered without gaps. Repacking changes the name, so that a reader cannot open the new file with
 * offsets that it learnt from the old.
 */
record SegmentName(long number, boolean packed) {
    private static final Pattern TEXT = Pattern.compile("([0-9]{12})\\.(log|packed)");

    /** The segments in a folder, in order. Of two with one number, the repacked one. */
    static List<SegmentName> among(List<String> files) {
        TreeMap<Long, SegmentName> names = new TreeMap<>();
        for (String file : files) {
            Matcher parts = TEXT.matcher(file);
            if (parts.matches()) {
                SegmentName name = new SegmentName(
                        Long.parseLong(parts.group(1)), parts.group(2).equals("packed"));
                names.merge(name.number, name, (one, other) -> one.packed ? one : other);
            }
        }
        return List.copyOf(names.values());
    }

    static SegmentName raw(long number) {
        return new SegmentName(number, false);
    }

    static SegmentName repacked(long number) {
        return new SegmentName(number, true);
    }

    String file() {
        String digits = Long.toString(number);
        return "0".repeat(12 - digits.length()) + digits + (packed ? ".packed" : ".log");
    }
}
