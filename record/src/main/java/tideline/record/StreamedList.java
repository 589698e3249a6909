package tideline.record;

import java.util.AbstractList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Supplier;

/**
 * A list that may be larger than the heap, because each iteration reads it afresh from a store. Iterate it: {@link
 * #get} starts from the beginning every time, and a {@link #listIterator} works on a copy.
 */
public final class StreamedList<T> extends AbstractList<T> {
    private final long size;
    private final Supplier<Iterator<T>> elements;

    public StreamedList(long size, Supplier<Iterator<T>> elements) {
        this.size = size;
        this.elements = elements;
    }

    @Override
    public int size() {
        return Math.clamp(size, 0, Integer.MAX_VALUE);
    }

    @Override
    public Iterator<T> iterator() {
        return size == 0 ? Collections.emptyIterator() : elements.get();
    }

    @Override
    public Spliterator<T> spliterator() {
        return Spliterators.spliterator(iterator(), size, Spliterator.ORDERED);
    }

    @Override
    public T get(int index) {
        return stream().skip(index).findFirst().orElseThrow(() -> new IndexOutOfBoundsException(index));
    }

    @Override
    public ListIterator<T> listIterator(int index) {
        return List.copyOf(this).listIterator(index);
    }
}
