package hypercube.store.table;

import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * An Iceberg table whose head is in no catalog. Committing to it publishes nothing, so a crashed load leaves no table
 * ahead of the versions: only a version's manifest makes a snapshot visible.
 */
final class UncataloguedTable implements TableOperations {
    private final FileIO io;
    private TableMetadata current;

    UncataloguedTable(FileIO io, TableMetadata current) {
        this.io = io;
        this.current = current;
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        return current;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        current = next;
    }

    @Override
    public FileIO io() {
        return io;
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return current.location() + "/" + fileName;
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(current.location(), current.properties());
    }
}
