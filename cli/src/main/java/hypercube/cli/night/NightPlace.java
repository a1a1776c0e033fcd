package hypercube.cli.night;

import java.util.HashMap;
import java.util.Map;

/** How the procedures of nights are told which night is meant: by its folder, or by its name in the store. */
public record NightPlace(String parameter, String value) {
    public static NightPlace out(String url) {
        return new NightPlace("out", url);
    }

    public static NightPlace named(String name) {
        return new NightPlace("name", name);
    }

    Map<String, Object> with(Map<String, ?> others) {
        var arguments = new HashMap<String, Object>(others);
        arguments.put(parameter, value);
        return arguments;
    }
}
