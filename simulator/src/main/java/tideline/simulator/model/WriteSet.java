package tideline.simulator.model;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * An immutable set of writes, one bit for each, by its number in the {@link Ledger}. The checks reason with these and
 * not with clock maps, so that a mistake in the maps cannot hide itself.
 */
public final class WriteSet {
    public static final WriteSet EMPTY = new WriteSet(new BitSet());

    private final BitSet numbers;

    private WriteSet(BitSet numbers) {
        this.numbers = numbers;
    }

    public static WriteSet of(IntStream numbers) {
        BitSet bits = new BitSet();
        numbers.forEach(bits::set);
        return new WriteSet(bits);
    }

    public static WriteSet union(Iterable<WriteSet> sets) {
        BitSet bits = new BitSet();
        sets.forEach(set -> bits.or(set.numbers));
        return new WriteSet(bits);
    }

    public static WriteSet fromBytes(byte[] bytes) {
        return new WriteSet(BitSet.valueOf(bytes));
    }

    public byte[] toBytes() {
        return numbers.toByteArray();
    }

    public WriteSet plus(int number) {
        BitSet bits = copy();
        bits.set(number);
        return new WriteSet(bits);
    }

    public WriteSet plus(WriteSet other) {
        BitSet bits = copy();
        bits.or(other.numbers);
        return new WriteSet(bits);
    }

    public WriteSet minus(WriteSet other) {
        BitSet bits = copy();
        bits.andNot(other.numbers);
        return new WriteSet(bits);
    }

    public WriteSet within(WriteSet other) {
        BitSet bits = copy();
        bits.and(other.numbers);
        return new WriteSet(bits);
    }

    public boolean contains(int number) {
        return numbers.get(number);
    }

    public boolean containsAll(WriteSet other) {
        return other.minus(this).isEmpty();
    }

    public boolean overlaps(WriteSet other) {
        return numbers.intersects(other.numbers);
    }

    public boolean isEmpty() {
        return numbers.isEmpty();
    }

    public int size() {
        return numbers.cardinality();
    }

    /** In the order in which they were made. */
    public IntStream numbers() {
        return numbers.stream();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof WriteSet set && numbers.equals(set.numbers);
    }

    @Override
    public int hashCode() {
        return numbers.hashCode();
    }

    @Override
    public String toString() {
        return numbers.toString();
    }

    private BitSet copy() {
        return (BitSet) numbers.clone();
    }
}
