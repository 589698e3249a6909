package tideline.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;

/** JSON is written here with single quotes. */
class SelectorTest {
    private static final List<Merged> DEFECTS = List.of(
            record("a", "line=12", "severity=4", "site={'km':1.50,'side':'up'}", "tags=['rail','weld']"),
            record("b", "line=12.0", "parts=[{'n':1},{'n':7,'x':0}]", "severity='4'", "tags=[]"),
            record("c", "_id='a'", "line=3", "severity=5", "site=null"),
            record("d", "line=12", "severity=5e0"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'selector':{'severity':{'$gt':4,'$lt':6},'line':{'$ne':3}}    | d
            'selector':{'site.km':{'$lte':1.5}}                           | a
            'selector':{'site':{'side':'up','km':1.5}}                    | a
            'selector':{'site':null}                                      | bcd
            'selector':{'site':{'$exists':false}}                         | bd
            'selector':{'site.side':{'$nin':['up']}}                      | bcd
            'selector':{'tags':'weld'}                                    | a
            'selector':{'tags.0':{'$in':['weld','rail']}}                 | a
            'selector':{'parts.n':{'$gt':5}}                              | b
            'selector':{'$or':[{'line':3},{'$and':[{'severity':'4'}]}]}   | bc
            'selector':{'tags':{'$regex':'^W.L','$options':'is'}}         | a
            'selector':{'severity':{'$regex':'4'}}                        | b
            'selector':{'_id':{'$not':{'$regex':'[ac]'}}}                 | bd
            'selector':{'parts.n':1,'parts.x':0}                          | b
            'selector':{'parts':{'$elemMatch':{'n':1,'x':0}}}             | ``
            'selector':{'parts':{'$elemMatch':{'n':7,'_id':null}}}        | b
            'selector':{'tags':{'$elemMatch':{'$gt':'r','$lt':'s'}}}      | a
            'selector':{'tags':{'$elemMatch':{'n':null}}}                 | ``
            'selector':{'tags':{'$all':['weld','rail','weld']}}           | a
            'selector':{'tags':{'$all':['weld','wire']}}                  | ``
            'selector':{'tags':{'$all':[]}}                               | ``
            'selector':{'line':{'$all':[3]}}                              | c
            'selector':{'parts':{'$all':[{'$elemMatch':{'x':0}}]}}        | b
            'selector':{'tags':{'$size':0}}                               | b
            'selector':{'severity':{'$not':{'$gt':4}}}                    | ab
            'selector':{'$nor':[{'line':3},{'tags':'rail'}]}              | bd
            """)
    void selectsAsDocumented(String members, String ids) {
        Query query = parse(members);
        String selected = DEFECTS.stream()
                .filter(record -> query.selector().matches(new RecordDocument(record, query.fieldsRead(), () -> {})))
                .map(record -> record.key().id())
                .collect(joining());
        assertEquals(ids, selected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'selector':{'a':{'$in':3}}                 | At selector.a.$in:
            'selector':{'a':{'$gt':1,'b':2}}           | At selector.a.b:
            'selector':{'$not':{}}                     | At selector.$not:
            'selector':{'a':{'$not':3}}                | At selector.a.$not:
            'selector':{'a':{'$gt':null}}              | At selector.a.$gt: nothing is greater or less than null. Write
            'selector':{'a':{'$regex':'(?=a)'}}        | At selector.a.$regex:
            'selector':{'a':{'$options':'i'}}          | At selector.a:
            'selector':{'a':{'$size':-1}}              | At selector.a.$size:
            'selector':{'a':{'$all':[{'$gt':1}]}}      | At selector.a.$all[0]:
            'selector':{'$and':[]}                     | At selector.$and:
            'selector':{'a':1,'a':2}                   | At selector.a:
            'sort':[{'a':'up'}]                        | At sort[0].a:
            'limit':0                                  | At limit:
            'bookmark':'AQ'                            | At bookmark:
            'skip':3                                   | At skip:
            """)
    void aBadQueryIsToldWhere(String members, String place) {
        String detail =
                assertThrows(BadQueryException.class, () -> parse(members)).getMessage();
        assertTrue(detail.startsWith(place), detail);
    }

    @Test
    void aQueryThatIsNotUtf8IsToldWhere() {
        byte[] query = "{\"collection\":\"defects\",\"selector\":{\"site\":\"Zürich\"}}".getBytes(ISO_8859_1);

        String detail =
                assertThrows(BadQueryException.class, () -> Query.parse(query)).getMessage();

        assertTrue(detail.contains("not valid UTF-8"), detail);
    }

    private static Query parse(String members) {
        return Query.parse(
                ("{'collection':'defects'," + members + "}").replace('\'', '"').getBytes(UTF_8));
    }

    /** @param fields each {@code name=value}, in order of name */
    private static Merged record(String id, String... fields) {
        List<Field> body = Stream.of(fields)
                .map(field -> field.replace('\'', '"').split("=", 2))
                .map(parts -> Field.of(parts[0], parts[1]))
                .toList();
        return new Merged(new Key("defects", id), new Tag(1, 1), 0, null, body, List.of());
    }
}
