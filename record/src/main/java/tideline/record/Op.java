package tideline.record;

/** What a write does to its record. */
public enum Op {
    /** Sets the fields that it carries, and removes the others. */
    PUT,
    /** Sets or removes the fields that it carries, and creates the record if need be. */
    PATCH,
    /** Removes the record. Carries no fields, apart from the marks that cancel its counters. */
    DELETE
}
