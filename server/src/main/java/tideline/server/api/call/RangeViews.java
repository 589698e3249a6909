package tideline.server.api.call;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.query.ViewSource;
import tideline.query.scan.ScanHelpers;
import tideline.record.range.RangeSet;
import tideline.store.api.RangeView;
import tideline.store.api.View;

/** The one filter beneath every read of many records: its views show nothing outside some ranges. */
record RangeViews(ViewSource views, RangeSet ranges) implements ViewSource {
    @Override
    public View open() {
        return views.open();
    }

    /** An index brings itself up to date from the view as it was opened. Records are read only from this one. */
    @Override
    public View paced(View view) {
        return views.paced(new RangeView(view, ranges));
    }

    @Override
    public @Nullable ScanHelpers helpers() {
        return views.helpers();
    }

    @Override
    public void checkpoint() {
        views.checkpoint();
    }

    @Override
    public void requireWanted() {
        views.requireWanted();
    }

    @Override
    public <T> T withoutPausing(Supplier<T> work) {
        return views.withoutPausing(work);
    }
}
