package hypercube.cluster.spec;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Which machines may be lost together, as in {@code a: host[1-8]; b: host[9-16]}.
 *
 * @param byMachine the rack of each machine's name. It is empty if the cluster has no racks
 */
public record Racks(Map<String, String> byMachine) {
    public static final Racks NONE = new Racks(Map.of());

    private static final String EXAMPLE = "as in 'racks = a: host[1-8]; b: host[9-16]'";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    public static Racks parse(String text) {
        var byMachine = new LinkedHashMap<String, String>();
        for (String part : text.split(";")) {
            String[] sides = part.split(":", -1);
            if (sides.length != 2 || sides[1].isBlank()) {
                throw ClusterUsageException.of("'%s' is not a rack with its machines, %s", part.strip(), EXAMPLE);
            }
            String rack = sides[0].strip();
            if (!NAME.matcher(rack).matches()) {
                throw ClusterUsageException.of(
                        "'%s' is not a rack's name, which has up to 64 letters, digits, '.', '_' and '-'", rack);
            }
            if (byMachine.containsValue(rack)) {
                throw ClusterUsageException.of("rack %s is named twice; list all of its machines in one place", rack);
            }
            for (String machine : HostNameRanges.expand(sides[1])) {
                String other = byMachine.put(machine, rack);
                if (other != null) {
                    throw ClusterUsageException.of("%s is in both rack %s and rack %s", machine, other, rack);
                }
            }
        }
        var racks = new Racks(Collections.unmodifiableMap(byMachine));
        if (racks.names().size() < 2) {
            throw ClusterUsageException.of("name at least 2 racks, %s, or leave the line out", EXAMPLE);
        }
        return racks;
    }

    /** Refuses racks that do not hold exactly these machines. */
    Racks covering(Collection<String> machines) {
        for (String machine : byMachine.keySet()) {
            if (!machines.contains(machine)) {
                throw ClusterUsageException.of("%s is not one of the machines", machine);
            }
        }
        for (String machine : machines) {
            if (!byMachine.containsKey(machine)) {
                throw ClusterUsageException.of("%s is in no rack; every machine needs one", machine);
            }
        }
        return this;
    }

    public boolean isEmpty() {
        return byMachine.isEmpty();
    }

    public List<String> names() {
        return byMachine.values().stream().distinct().toList();
    }

    /** Null if the cluster has no racks. */
    public String of(Machine machine) {
        return byMachine.get(machine.name());
    }

    /** The first of these machines in each rack, in their order. */
    List<Machine> firstOfEach(List<Machine> machines) {
        var first = new LinkedHashMap<String, Machine>();
        machines.forEach(machine -> first.putIfAbsent(of(machine), machine));
        return new ArrayList<>(first.values());
    }

    /** Whether both have racks or neither, and the machines that both know are in the same. */
    public boolean agreeWith(Racks other) {
        return isEmpty() == other.isEmpty()
                && byMachine.entrySet().stream()
                        .allMatch(own -> other.byMachine
                                .getOrDefault(own.getKey(), own.getValue())
                                .equals(own.getValue()));
    }

    /** As the cluster file has it. */
    @Override
    public String toString() {
        return names().stream()
                .map(rack -> byMachine.keySet().stream()
                        .filter(machine -> byMachine.get(machine).equals(rack))
                        .collect(Collectors.joining(" ", rack + ": ", "")))
                .collect(Collectors.joining("; "));
    }
}
