package tideline.lab.rig.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.BitSet;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** An immutable set of one writer's probe numbers, written as runs: {@code 0-41,44-90}. */
public final class Probes {
    public static final Probes NONE = new Probes(new BitSet());

    private final BitSet numbers;

    private Probes(BitSet numbers) {
        this.numbers = numbers;
    }

    public static Probes of(IntStream numbers) {
        return new Probes(numbers.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    @JsonCreator
    public static Probes parse(String runs) {
        BitSet numbers = new BitSet();
        for (String run : runs.isEmpty() ? new String[0] : runs.split(",", -1)) {
            int dash = run.indexOf('-');
            numbers.set(Integer.parseInt(run.substring(0, dash)), Integer.parseInt(run.substring(dash + 1)) + 1);
        }
        return new Probes(numbers);
    }

    public boolean isEmpty() {
        return numbers.isEmpty();
    }

    public boolean has(int number) {
        return numbers.get(number);
    }

    public IntStream stream() {
        return numbers.stream();
    }

    public Probes without(Probes other) {
        BitSet rest = (BitSet) numbers.clone();
        rest.andNot(other.numbers);
        return new Probes(rest);
    }

    /** Those of these probes that {@code shown} lacks, although it has a later one of them. */
    public Probes skippedBy(Probes shown) {
        Probes lacking = without(shown);
        int end = without(lacking).numbers.length();
        return new Probes(lacking.numbers.get(0, end));
    }

    @JsonValue
    @Override
    public String toString() {
        StringJoiner runs = new StringJoiner(",");
        for (int first = numbers.nextSetBit(0); first >= 0; ) {
            int end = numbers.nextClearBit(first);
            runs.add(first + "-" + (end - 1));
            first = numbers.nextSetBit(end);
        }
        return runs.toString();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Probes probes && numbers.equals(probes.numbers);
    }

    @Override
    public int hashCode() {
        return numbers.hashCode();
    }
}
