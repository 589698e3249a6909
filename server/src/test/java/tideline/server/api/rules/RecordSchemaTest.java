package tideline.server.api.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.record.Field;

/** JSON Schema judges a number by its value, whatever its size and its spelling. */
class RecordSchemaTest {
    private static final List<String> NUMBERS =
            List.of(("0 -0.0 1 1.0 1.50 1.5 -1.5 0.1 0.3 3 100 1e2 1e-400 2147483648"
                            + " 2147483648.0 9007199254740993 9007199254740992.5 1767600900000000001 9223372036854775807"
                            + " 9223372036854775808 -9223372036854775809 1e19 -1e19 18446744073709551617.0 1e400")
                    .split(" ", -1));

    @Test
    void everyKeywordOnNumbersAgreesWithExactArithmetic() {
        for (String bound : NUMBERS) {
            var exact = new BigDecimal(bound);
            for (String value : NUMBERS) {
                var number = new BigDecimal(value);
                int order = number.compareTo(exact);
                boolean isWhole = number.stripTrailingZeros().scale() <= 0;
                for (String type : List.of("number", "integer")) {
                    String start = "{'type':'" + type + "',";
                    boolean fits = isWhole || type.equals("number");
                    check(start + "'minimum':" + bound + "}", value, fits && order >= 0);
                    check(start + "'maximum':" + bound + "}", value, fits && order <= 0);
                    check(start + "'exclusiveMinimum':" + bound + "}", value, fits && order > 0);
                    check(start + "'exclusiveMaximum':" + bound + "}", value, fits && order < 0);
                }
                if (exact.signum() > 0) {
                    check(
                            "{'multipleOf':" + bound + "}",
                            value,
                            number.remainder(exact).signum() == 0);
                }
                for (String around : List.of("%s", "[%s]", "{'a':[%s]}")) {
                    String one = around.replace("%s", bound);
                    String other = around.replace("%s", value);
                    check("{'const':" + one + "}", other, order == 0);
                    check("{'enum':['x'," + one + "]}", other, order == 0);
                    check("{'uniqueItems':true}", "[" + one + "," + other + "]", order != 0);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'maxLength':4294967295}                   | 'crack'       | true
            {'minLength':4294967297}                   | 'crack'       | false
            {'maxLength':2.0}                          | 'crack'       | false
            {'maxItems':9007199254740991}              | [1]           | true
            {'minItems':4294967296}                    | [1]           | false
            {'maxProperties':1e30}                     | {'a':1}       | true
            {'minProperties':4294967296}               | {'a':1}       | false
            {'contains':true,'maxContains':4294967296} | [1]           | true
            {'contains':true,'minContains':4294967296} | [1]           | false
            {'const':{'maxLength':4294967295}}         | {'maxLength':4294967295} | true
            {'uniqueItems':true}                       | {'a':2,'b':2} | true
            {'multipleOf':2}                           | 'crack'       | true
            {'enum':[1]}                               | '1'           | false
            """)
    void sizesMayBeHugeAndAKeywordIgnoresOtherTypes(String schema, String value, boolean isValid) {
        schemaOf("", schema).requireSound();
        check(schema, value, isValid);
    }

    @Test
    void alsoIfTheSchemaNamesItsDialect() {
        RecordSchema schema = schemaOf("'$schema':'https://json-schema.org/draft/2020-12/schema',", "{'multipleOf':3}");
        assertTrue(accepts(schema, "1700000000000000001"));
    }

    private static void check(String schema, String value, boolean isValid) {
        assertEquals(isValid, accepts(schemaOf("", schema), value), value + " under " + schema);
    }

    private static boolean accepts(RecordSchema schema, String value) {
        return schema.faultIn(List.of(Field.of("v", value.replace('\'', '"'))), () -> {}) == null;
    }

    private static RecordSchema schemaOf(String members, String ofField) {
        return new RecordSchema(("{" + members + "'properties':{'v':" + ofField + "}}")
                .replace('\'', '"')
                .getBytes(UTF_8));
    }
}
