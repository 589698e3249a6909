package tideline.server.api.rules;

import tideline.server.http.Problem;

/** One edit of a request has broken its collection's rules, and nothing was saved. */
public final class RefusedEdit extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int place;
    private final Problem problem;

    RefusedEdit(int place, Problem problem) {
        super(problem.detail(), null, false, false);
        this.place = place;
        this.problem = problem;
    }

    /** Among the request's edits, from 0. */
    public int place() {
        return place;
    }

    public Problem problem() {
        return problem;
    }
}
