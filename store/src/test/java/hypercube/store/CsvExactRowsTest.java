package hypercube.store;

import static hypercube.core.error.ErrorCode.MALFORMED_CSV;
import static hypercube.core.error.ErrorCode.SCHEMA_MISMATCH;
import static hypercube.store.Fixture.assertFails;
import static hypercube.store.LoadSpec.Mode.APPEND;
import static hypercube.store.LoadSpec.Mode.REPLACE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.CodedException;
import hypercube.store.input.CsvOptions;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.jdk.javaapi.CollectionConverters;

/** A load holds exactly the rows of its CSV files, or is refused with an option that makes it so. A tilde ends a line. */
@Tag("slow")
class CsvExactRowsTest {
    private static final String MISREAD = "The file was misread";

    private Fixture it;

    @BeforeEach
    void open(@TempDir Path folder) {
        it = Fixture.in(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            day,src~2026-01-01,1~2026-01-02,2~~day,src,cur~2026-01-03,3,EUR ! header ! 5 ! [2026-01-03,3,EUR]
            2026-01-30,9.50,rent~2026-01-30,3.25,4711         ! header ! 0 ! [2026-01-30,3.25,4711] [2026-01-30,9.50,rent]
            Ada,Rome~Ben,Oslo                                 ! header ! 0 ! [Ada,Rome] [Ben,Oslo]
            ada,ben~ben,cleo                                  ! header ! 0 ! [ada,ben] [ben,cleo]
            Ada,2026~Ben,1999                                 ! header ! 0 ! [Ada,2026] [Ben,1999]
            id|memo|n~1|"Rent|5~2|TV 55"|6                    ! quotes ! none ! [1,"Rent,5] [2,TV 55",6]
            id,memo~1,"Main St~Rome, Italy"                   ! quotes ! doubled ! [1,Main St~Rome, Italy]
            id,memo~1,"a\\\\b, c"~2,d\\t                      ! quotes ! backslash ! [1,a\\b, c] [2,d\\t]
            id,memo~1,"the \\"Rose\\" pub"                    ! quotes ! backslash ! [1,the "Rose" pub]
            firm,flag,sales,x~Eni,1,9.50,a~Total,1,7.00,      ! footer ! 0 ! [Eni,1,9.50,a] [Total,1,7.00,null]
            firm,sales~Eni,50~Total,50                        ! footer ! 0 ! [Eni,50] [Total,50]
            payee,amount~a,3.33~b,3.33~c,3.33~Total,10.00     ! footer ! 1 ! [a,3.33] [b,3.33] [c,3.33]
            ,payee,amount~0,a,1.50~1,b,2.00~2,Total,3.50      ! footer ! 1 ! [0,a,1.50] [1,b,2.00]
            payee,n,amount,c~a,11,1.50,E~b,12,2.00,E~Total,2,3.50,E ! footer ! 1 ! [a,11,1.50,E] [b,12,2.00,E]
            payee,amount,c~a,1.50,E~b,2.00,E~Total,3.50,E~,,  ! footer ! 2 ! [a,1.50,E] [b,2.00,E]
            payee,amount~a,1~b,2~Subtotal,3~c,4~Total,7       ! skip ! Subtotal ! [a,1] [b,2] [c,4]
            payee,amount~a,1~a,2~a Total,3~b,4~b Total,4      ! skip ! * Total ! [a,1] [a,2] [b,4]
            Sales,,~region,1,2~north,10,20                    ! header ! 2 ! [north,10,20]
            Staff, March~name,city~Ada,Rome                   ! header ! 2 ! [Ada,Rome]
            name,name~a,b~name,name~c,d                       ! header ! 1 ! [a,b] [c,d]
            name~Ada~name~Ben                                 ! header ! 1 ! [Ada] [Ben]
            id;x~1;1.250.000~2;900                            ! types ! x BIGINT ! [1,1250000] [2,900]
            id;x~1;10.50~2;FALSE~3;9.25                       ! nulls ! FALSE ! [1,10.50] [2,null] [3,9.25]
            id;x~1;100,00 kr~2;9,00 kr                        ! unit ! kr ! [1,100.00] [2,9.00]
            id,x~1,2026-01-30~2,46052                         ! types ! x STRING ! [1,2026-01-30] [2,46052]
            id,booked_at~1,46052.5                            ! types ! booked_at DOUBLE ! [1,46052.5]
            staff~name~Ada~Ben                                ! header ! 2 ! [Ada] [Ben]
            c9bf-9e57,f47ac10b~16a5-4c89,58cc437e             ! header ! 0 ! [16a5-4c89,58cc437e] [c9bf-9e57,f47ac10b]
            cus_NffrFe~cus_9s6XKz~cus_4QFO                    ! header ! 0 ! [cus_4QFO] [cus_9s6XKz] [cus_NffrFe]
            account,opened~A1,2026-01-01~~a,b,c,d~1,2,3,4~5,6,7,8 ! header ! 4 ! [1,2,3,4] [5,6,7,8]
            a,b,x~Total,,3.75~c,d,1.50~e,f,2.25               ! skip ! Total||* ! [c,d,1.50] [e,f,2.25]
            a,x~Total,3.75~c,1.50~e,2.25~Total,1.00~f,1.00    ! skip ! Total|* ! [c,1.50] [e,2.25] [f,1.00]
            a,b,x~c,d,1.50~e,f,2.25~,,3.75~By Finance,,       ! footer ! 2 ! [c,d,1.50] [e,f,2.25]
            a,card,All~c,1.50,11.50~e,2.25,4.25~All,3.75,15.75 ! footer ! 1 ! [c,1.50,11.50] [e,2.25,4.25]
            a;x~c;10,25~d;20,50~e;3,75~Gesamtergebnis;34,50   ! footer ! 1 ! [c,10.25] [d,20.50] [e,3.75]
            a,b,x~c,d,1025~e,f,2050~g,h,375~,合計,3450        ! footer ! 1 ! [c,d,1025] [e,f,2050] [g,h,375]
            payee,amount~a,10~b,20~c,30~Razem,60              ! footer ! 1 ! [a,10] [b,20] [c,30]
            a,x~b,10.00~c,20.00~d,30.00~e,60.00               ! footer ! 0 ! [b,10.00] [c,20.00] [d,30.00] [e,60.00]
            a,x~b,10~c,20~d,30~Average,20                     ! footer ! 1 ! [b,10] [c,20] [d,30]
            a,x~b,10~c,20~d,40~Promedio,23.3333               ! footer ! 1 ! [b,10] [c,20] [d,40]
            a,b,x~c,d,1.50~e,f,2.25~Promedio,,1.88            ! footer ! 1 ! [c,d,1.50] [e,f,2.25]
            "id","memo"~"1",7,~"2",8,                         ! columns ! row,id,memo ! [1,7,null] [2,8,null]
            "name","memo"~"a","Ada",""~"b","Ben",""           ! columns ! row,name,memo ! [a,Ada,] [b,Ben,]
            "name","n"~"Ada",7,~"Ben",8,                      ! columns ! name,n ! [Ada,7] [Ben,8]
            "acct","memo"~"1","0012",~"2","0013",             ! columns ! row,acct,memo ! [1,0012,null] [2,0013,null]
            id,memo~1,7,~2,8,                                 ! columns ! row,id,memo ! [1,7,null] [2,8,null]
            Statement~~src;dst~1;2;~3;4;                      ! columns ! src,dst ! [1,2] [3,4]
            "id","n"~"1","7",~"2","8",                        ! columns ! id,n ! [1,7] [2,8]
            """)
    void aFileWithTwoReadingsIsRefusedUntilAnOptionChooses(String lines, String option, String value, String rows) {
        assertFails(MALFORMED_CSV, "--" + option, () -> load(REPLACE, Map.of(), lines));
        load(REPLACE, Map.of(option, value), lines);
        assertEquals(rows, rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            name,city~Ada,Rome                                ! [Ada,Rome]
            First Name,City~Ada,Rome                          ! [Ada,Rome]
            who,paid~ben,3.25                                 ! [ben,3.25]
            account_id,holder~A17,ada~B22,ben                 ! [A17,ada] [B22,ben]
            c1,c2~1,2                                         ! [1,2]
            who,q1~ada,9.50                                   ! [ada,9.50]
            ,name~0,ada                                       ! [0,ada]
            Country,2025,2026~Peru,1,2                        ! [Peru,1,2]
            count,25%~1,2                                     ! [1,2]
            ,0,1~0,5,6                                        ! [0,5,6]
            Statement~~src;dst;amount;~1;2;10.50;D            ! [1,2,10.50,D]
            Statement~~src;dst~1;2;~1;4;                      ! [1,2] [1,4]
            src,dst,~1,2~3,4                                  ! [1,2] [3,4]
            Balances~~account;2026-01-30~1;2.00               ! [1,2.00]
            Account;DE12~Period;March~~src;dst;n~1;2;3        ! [1,2,3]
            payee,amount~a,0.1~b,0.2~Total,0.30000000000000004 ! [a,0.1] [b,0.2]
            payee,amount~a,1.50~b,-1.50~Total,0.00            ! [a,1.50] [b,-1.50]
            payee,id~a,1~b,2~Total,3                          ! [Total,3] [a,1] [b,2]
            payee,x,amount~a,,1.50~Total,,7.00~b,c,2.00       ! [Total,null,7.00] [a,null,1.50] [b,c,2.00]
            id,memo~1,"a~b"~2,"c~d, e"                        ! [1,a~b] [2,c~d, e]
            id,path~1,"\\\\host\\a, b"                        ! [1,\\\\host\\a, b]
            id;x~1;100,00+~2;25,50-                           ! [1,100.00] [2,-25.50]
            memo,x,fee~a,1.00,0.50~a,-1.00,-0.50~Lump sum,5.00,0.00 ! [Lump sum,5.00,0.00] [a,-1.00,-0.50] [a,1.00,0.50]
            Report,Transfers~Account,12345678~~a,b,c,d~1,2,3,4 ! [1,2,3,4]
            Report,X~Start,2026-01-01~End,2026-01-31~~a,b,c,d~1,2,3,4~5,6,7,8 ! [1,2,3,4] [5,6,7,8]
            a,x~b,1.25~c,2.50~d,3.75                          ! [b,1.25] [c,2.50] [d,3.75]
            a,x~b,1000.00~c,3000.00~d,2000.00                 ! [b,1000.00] [c,3000.00] [d,2000.00]
            a,x~b,987654321.99~c,987654321.99~d,987654321.99  ! [b,987654321.99] [c,987654321.99] [d,987654321.99]
            a,vote~b,1~c,-1~d,1~e,1                           ! [b,1] [c,-1] [d,1] [e,1]
            a,w,x,y,z~b,11,1,1,1~c,51,2,2,2~d,31,7,7,         ! [b,11,1,1,1] [c,51,2,2,2] [d,31,7,7,null]
            src,dst,n~1,2,5~2,3,6~3,1,                        ! [1,2,5] [2,3,6] [3,1,null]
            a,n~b,6~c,3~d,2~e,1                               ! [b,6] [c,3] [d,2] [e,1]
            a,x~b,5.25~c,-5.25~d,123.45~e,123.45~f,1.00       ! [b,5.25] [c,-5.25] [d,123.45] [e,123.45] [f,1.00]
            a,b,x~c,d,129.99~e,f,129.99~,,129.99              ! [c,d,129.99] [e,f,129.99] [null,null,129.99]
            id,branch~1,20-01-26~2,40-47-84                   ! [1,20-01-26] [2,40-47-84]
            "name","n"~"Ada",7,~"Ada",8,                      ! [Ada,7] [Ada,8]
            id;x~1;9,-~2;1.100,--~3;-2,50                     ! [1,9.00] [2,1100.00] [3,-2.50]
            id,x~1,9.-~2,100.-                                ! [1,9.00] [2,100.00]
            id,os,app_version~1,5.1.26,5.1.26~2,5.0.3,5.2.10  ! [1,5.1.26,5.1.26] [2,5.0.3,5.2.10]
            Bank;ING~Kunde;Ada~Saldo;1.234,56;EUR~~a;b;c;d~1;2;3;4~5;6;7;8 ! [1,2,3,4] [5,6,7,8]
            """)
    void aFileWithOneReadingLoads(String lines, String rows) {
        load(REPLACE, Map.of(), lines);
        assertEquals(rows, rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            footer      ! 2        ! a,b~x,1~y,2~~Total,9~    ! [x,1] [y,2]
            footer      ! 1        ! a,b~x,1~y,2~Total,9~~    ! [x,1] [y,2]
            footer      ! 2        ! a,b~x,1~y,2~Total,3~~End ! [x,1] [y,2]
            date_format ! MM.dd.yy ! a,b~01.02.26,01.02.2026  ! [2026-01-02,2026-01-02]
            date_format ! d-M-yy   ! a,b~1-2-26,2026-01-30    ! [2026-02-01,2026-01-30]
            decimal     ! ,        ! a;b~x;1.250.000~y;900    ! [x,1250000] [y,900]
            unit        ! EUR      ! a~EUR100~EUR25           ! [100] [25]
            """)
    void anOptionMeansWhatItSays(String option, String value, String lines, String rows) {
        load(REPLACE, Map.of(option, value), lines);
        assertEquals(rows, rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            id;x~1;Rs. 9.50                   ! unit        ! Rs.                 ! [1,9.50]
            id;x~1; $ (9.50)~2; $ 100.00      ! unit        ! $                   ! [1,-9.50] [2,100.00]
            id;x~1;9,- €                      ! unit        ! €                   ! [1,9.00]
            id;x~1;5.1.26~2;13.2.26           ! date_format ! d.M.yy              ! [1,2026-01-05] [2,2026-02-13]
            id;x~1;5.1.26                     ! types       ! x STRING            ! [1,5.1.26]
            id,x~1,28-01-26~2,01-02-26        ! date_format ! d-M-yy              ! [1,2026-01-28] [2,2026-02-01]
            id,x~1,01-28-26                   ! date_format ! M-d-yy              ! [1,2026-01-28]
            id;x~1;offen~2;5.1.26~3;13.2.26   ! types       ! x STRING            ! [1,offen] [2,5.1.26] [3,13.2.26]
            id,x~1,9.~2,100.                  ! types       ! x DOUBLE            ! [1,9.0] [2,100.0]
            id,x~1,-9.~2,2.5                  ! types       ! x DOUBLE            ! [1,-9.0] [2,2.5]
            id;x~1;SFr. 9.50                  ! unit        ! SFr.                ! [1,9.50]
            id;x~1;9,50 руб.                  ! unit        ! руб.                ! [1,9.50]
            id;x~1;30. Jan 2026               ! date_format ! d. MMM yyyy         ! [1,2026-01-30]
            id;x~1;Monday, January 5, 2026    ! date_format ! EEEE, MMMM d, yyyy  ! [1,2026-01-05]
            id;x~1;Jan  5 2026                ! date_format ! MMM ppd yyyy        ! [1,2026-01-05]
            id;x~1;30.01.2026 10:00 CET       ! types       ! x STRING            ! [1,30.01.2026 10:00 CET]
            name,city~----,----~Ada,Rome      ! header      ! 1-2                 ! [Ada,Rome]
            name~Ada~Ben~(2 rows)             ! footer      ! 1                   ! [Ada] [Ben]
            """)
    void whatIsNoTextIsNotLoadedAsText(String lines, String option, String value, String rows) {
        assertFails(MALFORMED_CSV, "--" + option.replace('_', '-'), () -> load(REPLACE, Map.of(), lines));
        load(REPLACE, Map.of(option, value), lines);
        assertEquals(rows, rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            a,b,x~c,d,10~c,e,20~c,,30~f,d,5~f,,5~,,35               ! skip   ! |*|*,*||* ! 3
            a,b,x~,,35~c,,30~c,d,10~c,e,20~f,,5~f,d,5               ! skip   ! |*|*,*||* ! 3
            a,b,x~c,d,1.25~c,,1.25~,,3.75~e,d,2.50~e,,2.50~,d,3.75  ! skip   ! |*|*,*||* ! 2
            a,b,x~c,d,1.25~c,e,2.50~c,ALL,3.75~ALL,ALL,3.75         ! skip   ! ALL|*|*,*|ALL|* ! 2
            a,b,x~c,d,1.25~c,e,2.50~c,,3.75~f,d,5.00~f,,5.00        ! skip   ! *||*      ! 3
            a,b,c,x~d,e,f,1.25~d,e,g,2.50~d,e,,3.75~d,,,3.75~,,,3.75 ! skip  ! |*|*|*,*||*|*,*|*||* ! 2
            a,x~,60~b,10~c,20~d,30                                  ! skip   ! |*        ! 3
            ,a,x~0,b,10~1,c,20~2,d,30~3,,60                         ! footer ! 1         ! 3
            x,a~1.25,b~2.50,c~3.75,                                 ! footer ! 1         ! 2
            a,b,x~c,d,10~e,f,20~g,h,30~ALL,ALL,60                   ! footer ! 1         ! 3
            a,b,x~c,d,100.25~e,f,20.50~g,h,3.00~ceg,dfh,123.75      ! footer ! 1         ! 3
            a,x~b,10~c,20~d,60~Average,30~Total,90                  ! footer ! 2         ! 3
            a,x~b,10~c,20~d,60~mean,30~std,26.46                    ! footer ! 2         ! 3
            a,b,x~c,d,10~e,f,20~g,h,40~,,23.3333                    ! footer ! 1         ! 3
            ,x,x~,sum,mean~payee,,~Ada,3.0,1.5~Ben,8.0,4.0          ! header ! 1-3       ! 2
            payee,amount^^~,EUR^^~A,1.5^^~B,2.5^^~                  ! header ! 1-3       ! 2
            """)
    void theValueThatARefusalNamesLeavesOnlyTheRows(String lines, String option, String value, int rows) {
        String file = lines.replace('^', '\r');
        String named = "--" + option + " " + (option.equals("skip") ? "'" + value + "'" : value);
        assertFails(MALFORMED_CSV, named, () -> load(REPLACE, Map.of(), file));
        assertEquals(rows, load(REPLACE, Map.of(option, value), file).rows());
    }

    @Test
    void rowNamesLoadWithTheOptionsThatTheirRefusalNames() {
        String lines = "src,dst~a,1,2~b,3,4";
        assertFails(MALFORMED_CSV, "--header 1 and --columns with 3 names", () -> load(REPLACE, Map.of(), lines));
        load(REPLACE, Map.of("header", "1", "columns", "row,src,dst"), lines);
        assertEquals("[a,1,2] [b,3,4]", rows());
    }

    @Test
    void rowsBelowATitleCanBeGivenNames() {
        String feed = "HDR20260130~1|2|10.50~2|3|4.25";
        assertFails(MALFORMED_CSV, "give --header 1 and --columns", () -> load(REPLACE, Map.of(), feed));
        load(REPLACE, Map.of("header", "1", "columns", "src,dst,amount"), feed);
        assertEquals("[1,2,10.50] [2,3,4.25]", rows());
    }

    @Test
    void oneColumnOfDecimalCommasLoadsWithTheOptionsThatItsRefusalNames() {
        String lines = "betrag~1,50~2,75";
        assertFails(
                MALFORMED_CSV,
                "--header 1 if it is the header, with --delimiter",
                () -> load(REPLACE, Map.of(), lines));
        load(REPLACE, Map.of("header", "1", "delimiter", ";"), lines);
        assertEquals("[1.50] [2.75]", rows());
    }

    @Test
    void givenNamesDoNotMakeAFirstRowOfTextTheHeader() {
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of("columns", "a,b"), "ada,rome~ben,oslo"));
    }

    @Test
    void aLargeFileWithACarriageReturnInAFieldLosesItsTotal() {
        String rows = "\"two\rlines\",2~" + ("x".repeat(1000) + ",2~").repeat(14_000);
        assertEquals(
                14_001,
                load(REPLACE, Map.of(), "name,amount~" + rows + "Total,28002").rows());
        assertFails(
                MALFORMED_CSV, "line 14004:", () -> load(REPLACE, Map.of(), "name,amount~" + rows + "Total,28002~x,1"));
    }

    @Test
    void aSubtotalIsFoundBelowManyPaymentsToTotal() {
        String lines = "payee,amount~" + "Eni,2.00~Total,1.25~".repeat(40) + "Subtotal,130.00~Eni,1.00";
        assertFails(MALFORMED_CSV, "--skip 'Subtotal'", () -> load(REPLACE, Map.of(), lines));
        assertEquals(81, load(REPLACE, Map.of("skip", "Subtotal"), lines).rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            a,b,x~c,Total,10.25~c,d,20.50~Total,,30.75~Total,e,5.00~f,d,6.00~Total,,11.00 ! Total||*
            a,x~c,10.25~d,20.50~Total,30.75~Total,5.00~e,6.00                             ! Total|30.75
            """)
    void theSkipThatARefusalNamesKeepsTheFirmTotal(String lines, String pattern) {
        assertFails(MALFORMED_CSV, "--skip '" + pattern + "'", () -> load(REPLACE, Map.of(), lines));
        assertEquals(4, load(REPLACE, Map.of("skip", pattern), lines).rows());
    }

    @ParameterizedTest
    @CsvSource({"2026-01-01,3", "never,20"})
    void aTableWithoutNumbersIsNoTitle(String value, int rows) {
        String lines = "who,opened~" + ("Ada," + value + "~").repeat(rows) + "~a,b,c,d" + "~1,2,3,4".repeat(30);
        assertFails(MALFORMED_CSV, "rows of another table", () -> load(REPLACE, Map.of(), lines));
    }

    @Test
    void aDayWithoutRowsHasTheHeaderOfTheOthers() {
        load(REPLACE, Map.of(), "Debtor,Amt~", "Debtor,Amt~1,3.50");
        assertEquals("[1,3.50]", rows());
        assertFails(MALFORMED_CSV, "may be a row", () -> load(REPLACE, Map.of(), "2,4.50~", "Debtor,Amt~1,3.50"));
    }

    @Test
    void noFileSettlesTheNotationOfAnother() {
        assertFails(MALFORMED_CSV, "--date-format", () -> load(REPLACE, Map.of(), "day~30/01/2026", "day~01/02/2026"));
        assertFails(MALFORMED_CSV, "'1.250'", () -> load(REPLACE, Map.of(), "id;x~1;1.250", "id,x~2,2.50"));
        load(REPLACE, Map.of(), "id,x~0,5.00");
        assertFails(MALFORMED_CSV, "'1,250'", () -> load(APPEND, Map.of(), "id,x~1,\"1,250\"", "id;x~2;2,50"));
    }

    @Test
    void aZonesNameIsReadOnlyIfItHasOneOffset() {
        Map<String, String> named = Map.of("date_format", "yyyy-MM-dd HH:mm z");
        load(REPLACE, named, "at~2026-10-25 02:40 CEST~2026-10-25 02:10 CET~2026-07-01 12:00 MST~2026-07-01 12:00 UTC");
        it.spark().conf().set("spark.sql.session.timeZone", "UTC");
        assertEquals(
                List.of("[07-01 12:00]", "[07-01 19:00]", "[10-25 00:40]", "[10-25 01:10]"),
                it.rows("SELECT date_format(at, 'MM-dd HH:mm') FROM t"));
        for (String time : List.of("2026-07-01 12:00 BST", "2026-10-25 02:10 Europe/Berlin")) {
            assertFails(MALFORMED_CSV, "several offsets", () -> load(REPLACE, named, "date~" + time));
        }
    }

    @ParameterizedTest
    @CsvSource({"1.1,1.10", "4000,4000.0", "150,NA"})
    void foldersKeepTheirValuesApart(String one, String other) throws IOException {
        it.replace("t=" + folders("in", one, other));
        assertEquals(
                Stream.of(one, other).map(text -> "[" + text + "]").sorted().toList(), it.rows("SELECT part FROM t"));
    }

    @Test
    void anAppendDoesNotTakeAFoldersValueForNull() throws IOException {
        it.replace("t=" + folders("first", "150"));
        Path next = folders("next", "NA");
        assertFails(SCHEMA_MISMATCH, "'NA'", () -> it.append("t=" + next));
    }

    @ParameterizedTest
    @CsvSource({"1.1,1.10,1.2,DOUBLE", "1.10,1.1,1.20,'DECIMAL(18,2)'", "4000,4000.0,07,BIGINT"})
    void anAppendMergesFoldersOnlyWhenToldTo(String first, String alike, String other, String type) throws IOException {
        it.replace("t=" + folders("first", first));
        it.append("t=" + folders("other", other));
        Path next = folders("next", alike);
        assertFails(SCHEMA_MISMATCH, "--types 'part " + type, () -> it.append("t=" + next));
        load(APPEND, Map.of("types", "part " + type), List.of(next));
        assertEquals(List.of("[3,2]"), it.rows("SELECT count(*), count(DISTINCT part) FROM t"));
    }

    @ParameterizedTest
    @CsvSource({"NA,NA", "NULL,", "\"\",\"\"", "-,n/a"})
    void marksForMissingValuesDoNotShowThatAColumnIsText(String one, String other) {
        load(REPLACE, Map.of(), "id,fee~1," + one + "~2," + (other == null ? "" : other));
        assertFails(MALFORMED_CSV, "--types 'fee STRING'", () -> load(APPEND, Map.of(), "id,fee~3,9.50"));
    }

    @Test
    void manyTextsAtTheTopDoNotMakeAmountsText() {
        String lines = "amount~" + "pending~".repeat(1100) + "9.50~".repeat(2000);
        assertFails(MALFORMED_CSV, "--nulls 'pending'", () -> load(REPLACE, Map.of(), lines));
    }

    @Test
    void aColumnThatWasEmptyTakesAmountsAsTextOnlyWhenToldTo() {
        load(REPLACE, Map.of(), "id,account,fee~1,A17,");
        String next = "id,account,fee~2,42,9.50";
        assertFails(MALFORMED_CSV, "--types 'fee STRING'", () -> load(APPEND, Map.of(), next));
        load(APPEND, Map.of("types", "fee STRING"), next);
        assertEquals(1, load(APPEND, Map.of(), next).rows());
    }

    @Test
    void ordinaryDaysAreAppended() {
        String names = "account1,day";
        load(REPLACE, Map.of(), names + "~1,2026-01-30");
        load(APPEND, Map.of(), names, names + "~42.0,2026-01-31 00:00:00");
        load(APPEND, Map.of("header", "0", "columns", names), "", "7,2026-02-01");
        assertEquals("[1,2026-01-30] [42,2026-01-31] [7,2026-02-01]", rows());
        assertFails(MALFORMED_CSV, "--decimal", () -> load(APPEND, Map.of(), names + "~1.000,2026-02-02"));
    }

    @Test
    void whatIsBeyondTheLimitsIsRefused() {
        assertFails(MALFORMED_CSV, "32 MiB", () -> load(REPLACE, Map.of(), "id,x~1,y~2," + "y".repeat(33 << 20)));
        assertFails(
                MALFORMED_CSV,
                "more than 10,000 fields",
                () -> load(REPLACE, Map.of(), "id,x~1,y~" + ",".repeat(10_001) + "z"));
        load(REPLACE, Map.of(), "x~1");
        assertFails(MALFORMED_CSV, "cannot hold", () -> load(APPEND, Map.of(), "x~" + "7".repeat(100_000)));
    }

    @Test
    void randomExportsAreStoredExactly() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            Path folder = Files.createDirectory(it.folder().resolve("export-" + seed));
            new RandomCsvExport(-1 - seed, folder).check((files, options, columns) -> {
                if (!columns.isEmpty()) {
                    Path none = it.folder().resolve("none");
                    it.spark()
                            .createDataFrame(List.of(), StructType.fromDDL(columns))
                            .write()
                            .mode("overwrite")
                            .parquet(none.toString());
                    it.replace("t=" + none);
                }
                load(columns.isEmpty() ? REPLACE : APPEND, options, files);
                return it.spark().table("t").collectAsList().stream()
                        .map(row -> CollectionConverters.asJava(row.toSeq()))
                        .toList();
            });
        }
    }

    private Path folders(String name, String... values) throws IOException {
        Path root = it.folder().resolve(name);
        for (String value : values) {
            Files.writeString(
                    Files.createDirectories(root.resolve("part=" + value)).resolve("a.csv"), "id\n1\n");
        }
        return root;
    }

    /** Each last line may be a summary, or a payment to a firm named Razem. See journal/decisions/csv-summary-rows.md. */
    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            payee,amount~a,10~b,20~Razem,30       ! [Razem,30] [a,10] [b,20]       ! [a,10] [b,20]
            payee,amount~a,10~b,20~Razem,15       ! [Razem,15] [a,10] [b,20]       ! [a,10] [b,20]
            payee,amount~a,8.5~b,130.5~Razem,49.2 ! [Razem,49.2] [a,8.5] [b,130.5] ! [a,8.5] [b,130.5]
            """)
    void aLineThatIsAValidPaymentIsSavedUnlessAnOptionLeavesItOut(String lines, String all, String withoutLast) {
        load(REPLACE, Map.of(), lines);
        assertEquals(all, rows());
        load(REPLACE, Map.of("footer", "1"), lines);
        assertEquals(withoutLast, rows());
        load(REPLACE, Map.of("skip", "Razem"), lines);
        assertEquals(withoutLast, rows());
    }

    @Test
    void aMarginIsNoRowWhateverItHolds() {
        assertExactOrRefused("[a,8.5] [b,130.5]", "payee,amount~a,8.5~b,130.5~All,49.2");
        assertExactOrRefused("[a,x,8.5] [b,y,130.5]", "payee,day,most~a,x,8.5~b,y,130.5~All,,130.5");
        assertExactOrRefused("[a,8.5] [b,130.5]", "payee,amount~a,8.5~b,130.5~Weighted average,49.2");
        assertExactOrRefused("[a,8] [b,130]", "payee,transfer_id~a,8~b,130~All,138");
        load(REPLACE, Map.of(), "currency,amount~AED,8.5~AFN,130.5~ALL,49.2");
        assertEquals("[AED,8.5] [AFN,130.5] [ALL,49.2]", rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            ada,rome~ben,oslo~cleo,bern       ! 3
            left,right~up,down~hot,cold       ! 3
            ada,rome                          ! 1
            ada~ben~cleo                      ! 3
            东京,大阪~北京,上海               ! 2
            ada,customer~ben,staff            ! 2
            ada,user,email~ben,admin,post     ! 2
            user,owner~payer,customer~ada,ben ! 3
            ada,wrong number~ben,no answer    ! 2
            cash,ada~A17,ben~B22,cleo         ! 3
            A17,rome~4711,oslo~4712,bern      ! 3
            A17~4711~4712                     ! 3
            ,ada~1,ben~2,cleo                 ! 3
            customer,2000~staff,150           ! 2
            ada,2025,2026~ben,1,2             ! 2
            c1,c2~A7,B2~C3,D4                 ! 3
            x~text                            ! 2
            kind~text~image                   ! 3
            """)
    void aFirstLineWithoutProofIsRefusedUntilTheOptionSaysWhatItIs(String lines, long records) {
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of(), lines));
        assertEquals(records, load(REPLACE, Map.of("header", "0"), lines).rows());
        assertEquals(records - 1, load(REPLACE, Map.of("header", "1"), lines).rows());
    }

    @ParameterizedTest
    @CsvSource({"'ben,unknown~ada,3.25~cleo,8.00'", "'user,owner~ada,ben~cleo,eve'", "'account,rome~A17,oslo~B22,bern'"
    })
    void givenNamesReplaceAFirstLineOnlyIfItHasThemOrTheOptionSaysSo(String lines) {
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of("columns", "a,b"), lines));
        assertEquals(
                3,
                load(REPLACE, Map.of("columns", "a,b", "header", "0", "types", "b STRING"), lines)
                        .rows());
        assertEquals(
                2, load(REPLACE, Map.of("columns", "a,b", "header", "1"), lines).rows());
    }

    /** Each file is also, byte for byte, one with a header. */
    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            ben,unknown~ada,3.25  ! [ada,3.25] ! [ada,3.25] [ben,unknown]
            user,owner~ada,ben    ! [ada,ben]  ! [ada,ben] [user,owner]
            AB12,CD34~1,2         ! [1,2]      ! [1,2] [AB12,CD34]
            account,rome~A17,oslo ! [A17,oslo] ! [A17,oslo] [account,rome]
            """)
    void aFirstRowWithAHeadersVeryFormIsNamedAndTheOptionKeepsIt(String lines, String belowIt, String all) {
        String first = lines.split("~")[0];
        assertEquals(
                List.of("The header is line 1, '%s'. If that is a row, load again with --header 0.".formatted(first)),
                load(REPLACE, Map.of(), lines, first).notes());
        assertEquals(belowIt, rows());
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of("columns", "a,b"), lines));
        load(REPLACE, Map.of("header", "0", "types", "_c1 STRING"), lines);
        assertEquals(all, rows());
    }

    @Test
    void theColumnsOfTheTableThatIsReplacedProveUnusualNames() {
        load(REPLACE, Map.of("header", "1"), "fruit,taste~fig,sweet");
        assertEquals(List.of(), load(REPLACE, Map.of(), "Taste,fruit~sour,lime").notes());
        assertEquals("[sour,lime]", rows());
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of(), "fruit,ripe~fig,yes"));
    }

    @ParameterizedTest
    @CsvSource({"5.00 CR", "5k", "1O.50", "?", "'#DIV/0!'"})
    void anAmountThatCannotBeReadIsNoName(String amount) {
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of(), "ben," + amount + "~ada,3.25~cleo,8.5"));
    }

    @Test
    void aTextThatMeansNullIsNoName() {
        String lines = "ada,pending~ben,3.25~cleo,8.00";
        assertFails(MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of("nulls", "pending"), lines));
        load(REPLACE, Map.of("nulls", "pending", "header", "0"), lines);
        assertEquals("[ada,null] [ben,3.25] [cleo,8.00]", rows());
    }

    @Test
    void theTableOrAnotherFileProvesUnusualNames() {
        load(REPLACE, Map.of(), "fruit,kilos~fig,", "fruit,kilos~plum,2");
        load(APPEND, Map.of(), "fruit,kilos~pear,");
        assertEquals("[fig,null] [pear,null] [plum,2]", rows());
        assertFails(
                MALFORMED_CSV, "--header 0", () -> load(REPLACE, Map.of(), "ada,rome~ben,oslo", "ada,rome~eve,bern"));
    }

    @Test
    void aDoubledCarriageReturnAddsNoRow() {
        load(REPLACE, Map.of(), "id\r\r~1\r\r~2\r\r~");
        assertEquals("[1] [2]", rows());
        load(REPLACE, Map.of(), "name\r\r~\"a\r\r~b\"\r\r~\r\r~c");
        assertEquals("[a\r\r~b] [c] [null]", rows());
        load(REPLACE, Map.of("footer", "1"), "name\r\r~Ada\r\r~End\r\r~");
        assertEquals("[Ada]", rows());
        assertEquals(
                14_000,
                load(REPLACE, Map.of(), "name\r\r~" + ("é".repeat(500) + "\r\r~").repeat(14_000))
                        .rows());
    }

    @ParameterizedTest
    @CsvSource({"1.1,1.10,1.2,DOUBLE", "1.10,1.1,1.20,'DECIMAL(18,2)'"})
    void anAppendOfParquetMergesFoldersOnlyWhenToldTo(String first, String alike, String other, String type) {
        it.replace("t=" + parquetFolder(first));
        it.append("t=" + parquetFolder(other));
        Path next = parquetFolder(alike);
        assertFails(SCHEMA_MISMATCH, "--types 'ledger " + type, () -> it.append("t=" + next));
        assertFails(
                SCHEMA_MISMATCH, "cannot make it", () -> load(APPEND, Map.of("types", "ledger STRING"), List.of(next)));
        load(APPEND, Map.of("types", "ledger " + type), List.of(next));
        assertEquals(List.of("[3,2]"), it.rows("SELECT count(*), count(DISTINCT ledger) FROM t"));
        load(REPLACE, Map.of("types", "ledger STRING"), List.of(next));
        assertEquals("[0," + alike + "]", rows());
    }

    private Path parquetFolder(String ledger) {
        Path root = it.folder().resolve("day" + ledger);
        it.spark().range(1).write().parquet(root + "/ledger=" + ledger);
        return root;
    }

    @Test
    @KnownIssue(name = "csv-row-like-a-header", failsWith = MISREAD)
    void aFirstRowThatLooksLikeAHeaderIsKept() {
        assertExactOrRefused("[ada,ben] [user,owner]", "user,owner~ada,ben");
    }

    @Test
    @KnownIssue(name = "csv-total-like-a-row", failsWith = MISREAD)
    void aTotalWithAnUnknownLabelIsNoRow() {
        assertExactOrRefused("[a,10] [b,20]", "payee,amount~a,10~b,20~Razem,30");
    }

    private void assertExactOrRefused(String expected, String file) {
        try {
            load(REPLACE, Map.of(), file);
        } catch (CodedException refused) {
            assertEquals(MALFORMED_CSV, refused.code());
            return;
        }
        assertEquals(expected, rows(), MISREAD);
    }

    private String rows() {
        return String.join(" ", it.rows("FROM t")).replace('\n', '~');
    }

    private LoadedTable load(LoadSpec.Mode mode, Map<String, String> options, String... files) {
        return load(
                mode,
                options,
                Stream.of(files).map(lines -> it.csv(lines.replace('~', '\n'))).toList());
    }

    private LoadedTable load(LoadSpec.Mode mode, Map<String, String> options, List<Path> files) {
        List<LoadedTable> tables = new ArrayList<>();
        var sources = files.stream()
                .map(file -> new LoadSpec.Source("t", file.toString()))
                .toList();
        it.store()
                .load(
                        it.spark(),
                        new LoadSpec(mode, PublishConditions.NONE, sources, new CsvOptions(options)),
                        tables::add);
        return tables.get(0);
    }
}
