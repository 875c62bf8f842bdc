package main

import "unicode/utf8"

// jsonName is a name in JSON, whose strings can hold only UTF-8.
type jsonName struct {
	Name       string `json:"name,omitempty"`
	NameBase64 []byte `json:"name_base64,omitempty"`
}

func newJSONName(name string) jsonName {
	if utf8.ValidString(name) {
		return jsonName{Name: name}
	}
	return jsonName{NameBase64: []byte(name)}
}

func newJSONNames(names []string) []jsonName {
	converted := make([]jsonName, len(names))
	for index, name := range names {
		converted[index] = newJSONName(name)
	}
	return converted
}
