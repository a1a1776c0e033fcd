package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.store.catalog.VersionCatalog;
import hypercube.store.table.TableTraits;
import hypercube.store.version.LoadVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which versions of Ada's table Ben may read. */
@Tag("slow")
class SharedVersionsTest {
    private static final String TABLE = "ada.slip";
    private static final Consumer<TableDraft> CREATE =
            draft -> draft.create(StructType.fromDDL("id INT"), TableTraits.NONE);

    private final VersionCatalog bens = new VersionCatalog() {
        @Override
        protected Optional<String> analyst() {
            return Optional.of("ben");
        }
    };

    private Fixture it;
    private Store store;

    @BeforeEach
    void shareAtTheSecondVersion(@TempDir Path folder) {
        it = Fixture.in(folder);
        store = it.store();
        var options =
                new CaseInsensitiveStringMap(Map.of("root", it.disk().root().toString()));
        it.spark().withActive(() -> {
            bens.initialize(VersionCatalog.NAME, options);
            return null;
        });
        change(CREATE);
        change(draft -> draft.share(true));
    }

    @Test
    void aTableThatIsReplacedOrSharedAgainKeepsThem() {
        change(CREATE);
        assertEquals(List.of(2L, 3L), visible());
        change(draft -> draft.share(false));
        assertEquals(List.of(), visible());
        change(draft -> draft.share(true));
        assertEquals(List.of(2L, 3L, 5L), visible());
    }

    @Test
    void aNamesakeOpensNoneOfADroppedTables() {
        change(CREATE);
        assertEquals(List.of(2L, 3L), visible());
        change(TableDraft::drop);
        change(CREATE);
        change(draft -> draft.share(true));
        change(CREATE);
        assertEquals(List.of(6L, 7L), visible());

        store.keep(2, "audit", Duration.ofHours(1));
        store.expire(new RetentionPolicy(2, Duration.ZERO));
        assertEquals(2, store.versions().get(0).number());
        assertEquals(List.of(6L, 7L), visible());
    }

    @Test
    void aRollbackKeepsThePresentSharing() {
        rollBackTo(1);
        assertEquals(List.of(2L, 3L), visible());
        change(draft -> draft.share(false));
        rollBackTo(2);
        assertEquals(List.of(), visible());
    }

    @Test
    void aDroppedTableComesBackPrivateEvenInPlaceOfASharedNamesake() {
        change(TableDraft::drop);
        rollBackTo(2);
        assertEquals(List.of(), visible());
        change(TableDraft::drop);
        change(CREATE);
        change(draft -> draft.share(true));
        rollBackTo(1);
        assertEquals(List.of(), visible());
    }

    @Test
    void theRowsOfSuchARollbackOutliveTheirVersions() throws IOException {
        it.change(TABLE, "INSERT INTO ada.slip VALUES (7)");
        change(draft -> draft.share(false));
        change(TableDraft::truncate);
        rollBackTo(3);
        store.expire(new RetentionPolicy(1, Duration.ZERO));
        it.assertTidy();
        assertEquals(List.of("[7,3]"), it.rows("SELECT id, _version FROM ada.slip"));
    }

    private void rollBackTo(long version) {
        store.rollBack(version, Optional.of(TableName.parse(TABLE)), PublishConditions.NONE);
    }

    private void change(Consumer<TableDraft> statement) {
        store.change(TableName.parse(TABLE), PublishConditions.NONE, (draft, base) -> statement.accept(draft));
    }

    private List<Long> visible() {
        return store.versions().stream()
                .filter(version -> bens.visibleIn(version).containsKey(TABLE))
                .map(LoadVersion::number)
                .toList();
    }
}
