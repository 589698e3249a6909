package tideline.cli.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Files are written here on one line, with ~ for each line's end and single quotes for double ones. */
class CheckedRecordsTest {
    /** Made by mongodump and mongoexport 100.13, from MongoDB 8.3. */
    private static final Path MONGODB = Path.of("src/test/resources/mongodb");

    private static final List<String> DEFECTS = List.of(
            "defects/65a1b2c3d4e5f60718293a4b {'kind':'Riß','at':'2026-03-01T06:00:00.000Z','n':9007199254740993,"
                    + "'cost':12.50,'wear':0.25,'odd':'NaN','key':'00112233-4455-6677-8899-aabbccddeeff','photo':'AQID',"
                    + "'parts':[{'by':'65a1b2c3d4e5f60718293a4c','built':'1969-12-31T00:00:00.000Z'}],'none':null}",
            "defects/7 {'kind':'wear'}");

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a~1~-2.50~0~1.5E+10~.5~ 7 ~−3       |                 | {'a':1} {'a':-2.50} {'a':0} {'a':1.5E+10} {'a':0.5} {'a':7} {'a':-3}
            a~10115~01067                       |                 | {'a':'10115'} {'a':'01067'}
            a~+4930123~4930124                  |                 | {'a':'+4930123'} {'a':'4930124'}
            a~612 345 678                       |                 | {'a':'612 345 678'}
            a~12E3~14                           |                 | {'a':'12E3'} {'a':'14'}
            a~9007199254740992                  |                 | {'a':9007199254740992}
            a~1~9007199254740993                |                 | {'a':'1'} {'a':'9007199254740993'}
            a~0.1000000000000000055511          |                 | {'a':0.1000000000000000055511}
            a,b~1,NA~N/A,DE~,FR                 |                 | {'a':1,'b':'NA'} {'b':'DE'} {'b':'FR'}
            a,b~TRUE,true~false,maybe           |                 | {'a':true,'b':'true'} {'a':false,'b':'maybe'}
            a~2026-03-01~01/02/2026             |                 | {'a':'2026-03-01'} {'a':'01/02/2026'}
            a,b~1.234,'1,234.5'                 |                 | {'a':1.234,'b':1234.5}
            a;b~1,5;1.234~2;5                   | --decimal=comma | {'a':1.5,'b':1234} {'a':2,'b':5}
            a;b~1.234,56;x~1 234,5;y            |                 | {'a':1234.56,'b':'x'} {'a':1234.5,'b':'y'}
            a;b~1,5;52.51                       |                 | {'a':1.5,'b':52.51}
            a;b~1.234;x                         | --decimal=comma | {'a':1234,'b':'x'}
            a;b~1.234;x                         | --decimal=point | {'a':1.234,'b':'x'}
            a,b~'1,5',x                         | --decimal=comma | {'a':1.5,'b':'x'}
            a,b~1.10,2                          | --text=a        | {'a':'1.10','b':2}
            sep=;~a;b~~;~x,y;'say ''hi''~now'   |                 | {'a':'x,y','b':'say \\'hi\\'\\nnow'}
            a\tb, c~1\tx, y                     |                 | {'a':1,'b, c':'x, y'}
            a, b, c~1, x y, 'p, q'              |                 | {'a':1,'b':'x y','c':'p, q'}
            a, 'b c', 'd,e'~1, 'x', 'p,q'       |                 | {'a':1,'b c':'x','d,e':'p,q'}
            a~x;y~z~'p;q'                       |                 | {'a':'x;y'} {'a':'z'} {'a':'p;q'}
            a,b, 'c'~1, x,                      |                 | {'a':1,'b':' x'}
            a,b~1, x                            |                 | {'a':1,'b':' x'}
            a\tb~1\t'~2\t'~3\t'x' y            | --quotes=TEXT    | {'a':1,'b':'\\''} {'a':2,'b':'\\''} {'a':3,'b':'\\'x\\' y'}
            a,b~1,'x~y, z'                      | --quotes=ENCLOSE | {'a':1,'b':'x\\ny, z'}
            a,b~1,'x~y, z'~2,'p, q'             |                 | {'a':1,'b':'x\\ny, z'} {'a':2,'b':'p, q'}
            , a ,~0,x,                          |                 | {'index':0,'a':'x'}
            """)
    void aCsvColumnGetsOneTypeThatChangesNoValue(String text, String flag, String bodies) throws IOException {
        String flags = "--collection=c --numbered" + (flag == null ? "" : " " + flag);

        List<String> found = read(write("f.csv", text), flags).stream()
                .map(record -> record.split(" ", 2)[1])
                .toList();

        assertEquals(bodies, String.join(" ", found));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            f.csv     | ID,a~007,x                                |              | c/007 {'ID':'007','a':'x'}
            f.txt     | no;a~1.50;x                               | --id-field=no | c/1.50 {'no':1.50,'a':'x'}
            f.json    | [{'id':1,'n':1.10},~{'_id':'b','id':2}]   |              | c/1 {'id':1,'n':1.10} c/b {'id':2}
            f.ndjson  | {'k':'a'}~{'k':'b','features':[{'x':1},2]} | --id-field=k | c/a {'k':'a'} c/b {'k':'b','features':[{'x':1},2]}
            f.json    | {'id':1,'a':[{'t':{'$date':0},'n':1.10},1e2]} |          | c/1 {'id':1,'a':[{'t':'1970-01-01T00:00:00.000Z','n':1.10},1e2]}
            f.json    | {'id':1,'b':{'$type':'00','$binary':'AAE='}} |           | c/1 {'id':1,'b':'AAE='}
            f.json    | {'id':1,'b':{'$type':'x','cost':'$1.10'}} |              | c/1 {'id':1,'b':{'$type':'x','cost':'$1.10'}}
            f.json    | {'id':1,'t':{'$date':'2026-03-01T06:00:00.000+0100'}} |  | c/1 {'id':1,'t':'2026-03-01T05:00:00.000Z'}
            f.json    | []                                        |              | ``
            f.geojson | {'features':[],'type':'FeatureCollection'} |             | ``
            f.geojson | {'type':'Feature','id':4,'geometry':null,'properties':null} | | c/4 {'id':4,'geometry':null}
            f.json    | {'features':[{'type':'Feature','id':4,'geometry':{},'properties':{'id':'x','type':'t'}}],'type':'FeatureCollection'} | | c/4 {'id':'x','type':'t','geometry':{}}
            f.json    | {'type':'FeatureCollection','features':[{'type':'Feature','geometry':{},'properties':{'k':'a'}}]} | --id-field=k | c/a {'k':'a','geometry':{}}
            """)
    void eachRecordGetsItsIdAsTheFileSpellsIt(String name, String text, String flag, String records)
            throws IOException {
        assertEquals(
                records,
                String.join(" ", read(write(name, text), "--collection=c" + (flag == null ? "" : " " + flag))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            f.csv  | id;a~1;1.234                  | the column 'a' has '1.234' on line 2, which can be read in more than one way
            f.csv  | id,a~1,'1,234'                | the column 'a' has '1,234' on line 2
            f.csv  | id,a~1,'1,2'                  | the column 'a' has '1,2' on line 2
            f.tsv  | id\ta\tkm~1\t1,2\t12.345      | the column 'km' has '12.345' on line 2
            f.csv  | id;a;km~1;1,2;12.345          | the column 'km' has '12.345' on line 2
            f.tsv  | id\tv\tkm~1\t1.2\t12,345      | the column 'km' has '12,345' on line 2
            f.tsv  | id\ta~1\tworn~2\t'~~3\t'~4\tx   | line 3 has a quotation mark that a later line closes
            f.csv  | id;a;b~1;'see;x~2;gap 5';y    | Give --quotes enclose if the marks enclose one cell, or --quotes text
            f.csv  | id~1~'~'~2                    | line 3 has a quotation mark
            f.tsv  | id\t'~1\t'~2\tx                | line 1 has a quotation mark
            f.tsv  | id\ta~1\t'worn' rail           | give --quotes text
            f.csv  | Defects~id;a~1;x              | The first line must be the header
            f.csv  | id,a~1,x~2                    | line 3 has 1 cells, but line 1 names 2 columns
            f.csv  | Defects~id,a~1,x              | line 2 has 2 cells, but line 1 names 1 columns
            f.csv  | id,a~1,'x~2,y                 | bad CSV
            f.csv  | id,a,a~1,x,y                  | line 1: two columns are named 'a'
            f.csv  | id,a~1,x~id,a~2,y             | line 3 repeats the header
            f.csv  | id,a~1,x~,y                   | line 3 has no value in 'id'
            f.csv  | no,a~1,x                      | --id-field
            f.csv  | id,a~1,x~2,y~1,z              | line 4: an earlier record has the id '1' too
            f.csv  | ``                            | is empty
            f.zip  | PK                            | is an archive. Unpack it
            f.tgz  | dump                          | is an archive. Unpack it
            f.xlsx | PK                            | is a spreadsheet
            f.json | [{'id':1},~{'id':2}           | line 2, column 9: bad JSON
            f.json | [{'id':1},{'id':'\\ud83d'}]   | record 2 (line 1): its id or a field's name holds half
            f.json | {'id':1,'\\ud83d':2}          | half of a surrogate pair
            f.json | [{'id':1},~3]                 | record 2 (line 2) is not a JSON object
            f.json | [{'id':1,'a':1,'a':2}]        | has 'a' twice
            f.json | [{'id':1},{'id':'1'}]         | an earlier record has the id '1' too
            f.json | {'_id':{'$oid':'xyz'}}        | record 1 (line 1): bad Extended JSON
            f.json | {'collection':'a','id':'1','body':{}} | Leave out --collection
            f.json | {'type':'Feature','id':1,'geometry':{},'properties':{'geometry':1}} | both have 'geometry'
            f.json | // a comment~[]               | line 1, column 1: bad JSON
            f.json | {'type':'FeatureCollection','features':[{'id':1}]} | needs the type
            f.bson | {'id':1}                      | is cut short, or is not BSON
            """)
    void aFileThatCannotBeReadWithCertaintyIsRefusedWithThePlace(String name, String text, String reason)
            throws IOException {
        assertRefused(reason, write(name, text), "--collection=c");
    }

    @Test
    void aFieldThatNoWriteCouldHoldIsRefusedBeforeAnythingIsSaved() throws IOException {
        Path file = write("f.csv", "id,a~1,x~2," + "é".repeat(1 << 19));

        assertRefused("line 3: the field 'a' is larger than 1 MiB", file, "--collection=c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"relaxed.json", "canonical-array.json", "dump/rail/defects.bson"})
    void mongoDbsTypesBecomePlainJsonFromEachKindOfFile(String name) throws IOException {
        assertEquals(DEFECTS, sorted(read(MONGODB.resolve(name), "--collection=defects")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"dump", "dump/rail", "dump.archive.gz"})
    void aDumpNamesItsCollectionsAndMongoDbsOwnAreLeftOut(String name) throws IOException {
        assertEquals(
                List.of(DEFECTS.get(0), DEFECTS.get(1), "workcrews/north {}"), sorted(read(MONGODB.resolve(name), "")));
        assertRefused("several collections", MONGODB.resolve(name), "--collection=c");
    }

    @Test
    void anArchiveThatIsCutShortAnywhereIsRefused() throws IOException {
        byte[] whole;
        try (var in = new GZIPInputStream(Files.newInputStream(MONGODB.resolve("dump.archive.gz")))) {
            whole = in.readAllBytes();
        }
        for (int size = MongoDump.ARCHIVE_MAGIC.length; size < whole.length; size++) {
            assertRefused("cut short", Files.write(folder.resolve("cut"), Arrays.copyOf(whole, size)), "");
        }
    }

    @Test
    void anArchiveWithAFlippedBitInADocumentIsRefused() throws IOException {
        try (var in = new GZIPInputStream(Files.newInputStream(MONGODB.resolve("dump.archive.gz")))) {
            String spoilt = new String(in.readAllBytes(), ISO_8859_1).replace("north", "oorth");

            assertRefused("checksum", Files.writeString(folder.resolve("spoilt"), spoilt, ISO_8859_1), "");
        }
    }

    @Test
    void aGzipFileOfTwoMembersIsReadWholeOrRefused() throws IOException {
        var packed = new ByteArrayOutputStream();
        int second = 0;
        for (String member : List.of("id\n1\n", "2\n")) {
            second = packed.size();
            try (var out = new GZIPOutputStream(packed)) {
                out.write(member.getBytes(UTF_8));
            }
        }
        byte[] whole = packed.toByteArray();
        Path file = folder.resolve("f.csv.gz");
        assertEquals(2, read(Files.write(file, whole), "--collection=c").size());

        for (int size = second + 1; size < whole.length; size++) {
            Files.write(file, Arrays.copyOf(whole, size));
            assertThrows(ZipException.class, () -> read(file, "--collection=c"), size + " bytes");
        }
        whole[second] ^= 1;
        assertThrows(ZipException.class, () -> read(Files.write(file, whole), "--collection=c"));
    }

    @Test
    void aLinkInADumpIsFollowedOrRefused() throws IOException {
        Files.createSymbolicLink(
                folder.resolve("rail"), MONGODB.resolve("dump/rail").toAbsolutePath());
        assertEquals(3, read(folder, "").size());

        Files.createSymbolicLink(folder.resolve("yard"), folder.resolve("unmounted"));
        assertRefused("yard is a link to nothing", folder, "");
    }

    @Test
    void onlyAViewMayLackItsDocuments() throws IOException {
        Files.copy(MONGODB.resolve("dump/rail/defects.bson"), folder.resolve("defects.bson"));
        write("open.metadata.json", "{'options':{'viewOn':'defects'},'type':'view'}");
        assertEquals(2, read(folder, "").size());

        Files.copy(MONGODB.resolve("dump/rail/workCrews.metadata.json"), folder.resolve("workCrews.metadata.json"));
        assertRefused("workCrews.metadata.json has no .bson file", folder, "");
    }

    @Test
    void twoDatabasesCollectionsOfOneNameAreNotMixed() throws IOException {
        for (String database : List.of("a", "b")) {
            Path copy = Files.createDirectory(folder.resolve(database)).resolve("defects.bson");
            Files.copy(MONGODB.resolve("dump/rail/defects.bson"), copy);
        }
        assertRefused("a.defects and b.defects would both become 'defects'", folder, "");
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text.replace('~', '\n').replace('\'', '"'));
    }

    private static void assertRefused(String reason, Path file, String flags) {
        String message = assertThrows(IllegalArgumentException.class, () -> {
                    try (var input = new ImportFile(file, UTF_8)) {
                        CheckedRecords.of(input, optionsOf(flags), (_, _) -> {});
                    }
                })
                .getMessage();
        assertTrue(message.contains(reason), message);
    }

    private static List<String> read(Path file, String flags) throws IOException {
        List<String> records = new ArrayList<>();
        try (var input = new ImportFile(file, UTF_8)) {
            CheckedRecords.of(input, optionsOf(flags), (_, _) -> {})
                    .forEach((_, edit) ->
                            records.add((edit.collection() + "/" + edit.id() + " " + edit.body()).replace('"', '\'')));
        }
        return records;
    }

    private static FormatOptions optionsOf(String flags) {
        return CommandLine.populateCommand(new FormatOptions(), flags.isEmpty() ? new String[0] : flags.split(" "));
    }

    private static List<String> sorted(List<String> records) {
        return records.stream().sorted().toList();
    }
}
