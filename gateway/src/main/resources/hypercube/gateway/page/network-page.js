// The page of one result's network.

document.title = "Rings and paths";
document.body.append(card("Rings and paths", networkView(JSON.parse(document.getElementById("data").textContent))));
