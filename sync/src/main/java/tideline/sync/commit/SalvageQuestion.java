package tideline.sync.commit;

import java.util.List;
import java.util.function.IntConsumer;
import tideline.record.Write;

/**
 * For a depot: whether it has had some writes in salvage. The local store cannot say, since they are in its reclaimed map.
 *
 * @param writes of one clock, and with no hole
 * @param onAnswer is given how many of the first it may have had, which is all of them unless it knows better
 */
public record SalvageQuestion(List<Write> writes, IntConsumer onAnswer) {}
