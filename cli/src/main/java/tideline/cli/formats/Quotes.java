package tideline.cli.formats;

/** What a quotation mark at the start of a CSV cell means. */
enum Quotes {
    /** It encloses the cell, which may then hold separators and line breaks, as in RFC 4180. */
    ENCLOSE('"'),

    /** It is part of the text. The parser must have some mark, so it gets one that Unicode keeps out of text. */
    TEXT('\uFFFF');

    final char mark;

    Quotes(char mark) {
        this.mark = mark;
    }
}
